import contextlib
import ctypes
import os
import shutil
import subprocess

import pytest

pytest.register_assert_rewrite("support")

from support.browser import start_chromium, start_firefox  # noqa: E402
from support.cluster import Cluster, Vmesh  # noqa: E402
from support.encoders import clip_path, run_ffmpeg, start_ffmpeg  # noqa: E402, F401
from support.stream import Stream  # noqa: E402
from support.video import create_video_channel  # noqa: E402

CLONE_NEWNET = 0x40000000


@pytest.fixture(autouse=True)
def network_namespace():
    """Move the test's thread, and thus its threads and processes, to a new network namespace."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        cause = os.strerror(ctypes.get_errno())
        pytest.fail(f"cannot create a network namespace: {cause}; run pytest under `unshare -r`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@pytest.fixture
def tmp_path(tmp_path, request):
    """Deleted unless the test fails: etcd preallocates 128 MB for each member of each cluster."""
    failure_count = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failure_count:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def vmesh(program_path, tmp_path):
    """The program. A sanitizer report from any process that it starts fails the test."""
    program = Vmesh(program_path, tmp_path)
    yield program
    program.stop_commands()
    program.check_sanitizer_reports()


@pytest.fixture
def enable_defect(vmesh):
    """A function that activates a defect of src/base/core/defects.h in processes started later."""
    if "VMESH_TEST_HOOKS:BOOL=ON" not in (vmesh.path.parent / "CMakeCache.txt").read_text():
        pytest.skip("needs a build with VMESH_TEST_HOOKS")
    return lambda name: vmesh.environment.update(VMESH_DEFECT=name)


@pytest.fixture
def browser(request, vmesh, tmp_path):
    """Headless Chromium. It plays in real time, which a build with sanitizers cannot sustain."""
    if "VMESH_SANITIZE:STRING=\n" not in (vmesh.path.parent / "CMakeCache.txt").read_text():
        pytest.skip("needs a build without sanitizers")
    is_firefox = request.config.getoption("firefox")
    with start_firefox() if is_firefox else start_chromium(tmp_path / "chromium") as instance:
        yield instance


@pytest.fixture
def unstarted_cluster(vmesh, tmp_path):
    instance = Cluster(vmesh, tmp_path / "cluster")
    yield instance
    if (instance.directory / "cluster.json").exists():
        instance.stop()


@pytest.fixture
def local_joins():
    """Gives `cluster` a region per cabinet, so that a join leads to its entry node."""


@pytest.fixture
def cluster(unstarted_cluster, request):
    """Six cabinets of one node. Every process must be running at the end of the test."""
    has_regions = "local_joins" in request.fixturenames
    yield unstarted_cluster.start(*(["--regions", "1,2,3,4,5,6"] if has_regions else []))
    states = unstarted_cluster.get_process_states()
    unstarted_cluster.vmesh.check_sanitizer_reports()  # pytest shows only the first failure.
    for name, state in states.items():
        assert state == "running", f"{name}: {unstarted_cluster.read_last_output(name)}"


@pytest.fixture
def channel(cluster):
    """An H.264 channel."""
    return create_video_channel(cluster)


@pytest.fixture
def create_stream(unstarted_cluster):
    """A function that creates a Stream. A violation that a viewer sees fails the test."""
    with contextlib.ExitStack() as stack:

        def create(name, **options):
            instance = Stream(unstarted_cluster, name, **options)
            stack.callback(instance.stop)
            return instance

        yield create


@pytest.fixture
def stream(cluster, create_stream):
    return create_stream("final")
