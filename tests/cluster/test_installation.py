"""The installed programs and example configuration files, outside the checkout."""

import subprocess

import pytest

from support.viewer import fetch_url
from support.waiting import wait_until


@pytest.fixture
def install_prefix(vmesh, tmp_path):
    """Installs the build, and makes the installed program the one under test."""
    directory = tmp_path / "prefix"
    subprocess.run(["cmake", "--install", vmesh.path.parent, "--prefix", directory], check=True)
    vmesh.path = directory / "bin/vmesh"
    return directory


def test_installed_program_carries_a_stream(install_prefix, unstarted_cluster, create_stream):
    cluster = unstarted_cluster.start(cabinet_sizes="1,1,1")
    stream = create_stream("final")
    broadcaster = stream.start_broadcaster()
    stream.wait_for_progress()
    broadcaster.finish()
    stream.verify()
    assert all(node["argv"][0].startswith(str(install_prefix)) for node in cluster.nodes)


@pytest.mark.parametrize(
    "role, process_id, admin_port", [("node", "c1-n1", 9090), ("controller", "c1-controller", 9091)]
)
def test_example_configuration_works_with_crlf_and_a_bom(
    install_prefix, vmesh, tmp_path, role, process_id, admin_port
):
    authority = ["--authority", tmp_path / "ca"]
    vmesh.run_command("credentials", "create-authority", *authority)
    output = ["--out", tmp_path / f"etc/{role}-credentials", "--host", "127.0.0.1"]
    vmesh.run_command("credentials", "issue", role, process_id, *authority, *output)
    text = (install_prefix / f"share/doc/vmesh/deploy/{role}.toml").read_text()
    text = text.replace('"10.0.', '"127.0.').replace("//10.0.", "//127.0.")
    text = text.replace('\nhost = "127.0.1.1"', '\nhost = "127.0.0.1"')
    text = text.replace("/etc/vmesh", "etc").replace("/var/lib", "var")
    path = tmp_path / f"{role}.toml"
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")

    check = [role, "--config", path, "--check"]
    assert "valid" in vmesh.run_command(*check)
    assert process_id in vmesh.run_command(*check, "--id", "other", expected_status=1)
    assert not (tmp_path / "var").exists()

    vmesh.start_command(role, "--config", path)
    url = f"http://127.0.0.1:{admin_port}/healthz"
    wait_until(lambda: fetch_url(url).status == 200, f"/healthz of the {role}")
    assert (tmp_path / f"var/vmesh-{role}").is_dir()
