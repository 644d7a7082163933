"""CPU caps through the kernel's control groups, version 1 or 2."""

import contextlib
import os
from pathlib import Path

# The default of 100 ms would freeze a busy node for a seventh of its lease at a time.
PERIOD_US = 20_000
MIN_QUOTA_US = 1000


class CpuGroups:
    """One group per process id, or for several. Raises OSError where groups are not writable."""

    def __init__(self) -> None:
        self._is_version_1 = Path("/sys/fs/cgroup/cpu/cpu.cfs_quota_us").exists()
        mount = Path("/sys/fs/cgroup/cpu" if self._is_version_1 else "/sys/fs/cgroup")
        self._root = mount / f"vmesh-bench-{os.getpid()}"
        self._shared_names: dict[str, str] = {}  # By process id.

    def share_limit(self, name: str, process_ids: list[str], cores: float) -> None:
        """From their next add_process, `process_ids` share `cores`, and have no own limit."""
        self._shared_names |= dict.fromkeys(process_ids, name)
        self.set_limit(name, cores)

    def limit_thread(self, pid: int, thread_name: str, cores: float) -> None:
        """Move the threads of `pid` with `thread_name` to a group of their own."""
        if not self._is_version_1:
            raise OSError("a limit for one thread needs control groups of version 1")
        threads = Path(f"/proc/{pid}/task").iterdir()
        matches = [item for item in threads if (item / "comm").read_text().strip() == thread_name]
        if not matches:
            raise OSError(f"pid={pid} has no thread {thread_name}")
        self.set_limit(f"{pid}-{thread_name}", cores)
        for thread in matches:
            (self._root / f"{pid}-{thread_name}" / "tasks").write_text(thread.name)

    def set_limit(self, process_id: str, cores: float | None) -> None:
        if not self._root.exists():
            self._root.mkdir()
            # By default, the whole cluster would have the scheduling weight of a single thread.
            core_count = len(os.sched_getaffinity(0))
            if self._is_version_1:
                (self._root / "cpu.shares").write_text(str(4 * 1024 * core_count))
            else:
                (self._root / "cpu.weight").write_text(str(min(4 * 100 * core_count, 10_000)))
                (self._root / "cgroup.subtree_control").write_text("+cpu")
        group = self._root / process_id
        group.mkdir(exist_ok=True)
        period_us = max(PERIOD_US, round(MIN_QUOTA_US / cores)) if cores else PERIOD_US
        quota_us = max(MIN_QUOTA_US, round(cores * period_us)) if cores else None
        if self._is_version_1:
            (group / "cpu.cfs_period_us").write_text(str(period_us))
            (group / "cpu.cfs_quota_us").write_text(str(quota_us or -1))
        else:
            (group / "cpu.max").write_text(f"{quota_us or 'max'} {period_us}")

    def add_process(self, process_id: str, pid: int) -> None:
        """Does nothing unless set_limit created the group."""
        path = self._root / self._shared_names.get(process_id, process_id) / "cgroup.procs"
        if path.exists():
            path.write_text(str(pid))

    def remove_all(self) -> None:
        """Requires that the processes have exited."""
        for group in [*self._root.glob("*/"), self._root]:
            with contextlib.suppress(OSError):
                group.rmdir()
