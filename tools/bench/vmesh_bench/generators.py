"""Starts the vmesh-load processes of one host, and waits for them."""

import contextlib
import json
import os
import subprocess
from collections.abc import Callable
from pathlib import Path

from .common import BenchError, Json
from .recorder import Recorder

EXIT_TIMEOUT_S = 120
NICENESS = -18


class Generators:
    """One process per plan. `stack` kills those that still run."""

    def __init__(
        self, program: Path, directory: Path, recorder: Recorder, stack: contextlib.ExitStack
    ) -> None:
        """`directory` receives the plans and the traffic files."""
        self._program, self._directory = program, directory
        self._recorder, self._stack = recorder, stack
        self.processes: list[subprocess.Popen[bytes]] = []
        self.traffic_paths: list[Path] = []

    def start_process(self, plan: Json, history_path: Path) -> None:
        index = len(self.processes)
        self.traffic_paths.append(self._directory / f"traffic-{index}.json")
        fields = {
            "start_monotonic_s": self._recorder.start_monotonic_s,
            "history_path": str(history_path),
            "traffic_path": str(self.traffic_paths[-1]),
        }
        plan_path = self._directory / f"plan-{index}.json"
        plan_path.write_text(json.dumps(plan | fields))
        process = subprocess.Popen([self._program, plan_path], start_new_session=True)
        self.processes.append(self._stack.enter_context(process))
        self._stack.callback(process.kill)
        # The generator must not run late when the nodes use every core. This needs privileges.
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, process.pid, NICENESS)
            # Where the kernel schedules by session, only the session's niceness counts.
            Path(f"/proc/{process.pid}/autogroup").write_text(str(NICENESS))

    def wait_for_exit(self, end_s: float, handle_poll: Callable[[], None] = lambda: None) -> None:
        """Return once all have exited, and not before `end_s`."""
        while True:
            handle_poll()
            statuses = [process.poll() for process in self.processes]
            if any(statuses):
                raise BenchError(f"vmesh-load exited with {next(filter(None, statuses))}")
            time_s = self._recorder.get_time()
            if None not in statuses and time_s >= end_s:
                return
            if time_s > end_s + EXIT_TIMEOUT_S:
                raise BenchError(f"vmesh-load still runs {EXIT_TIMEOUT_S} s after the end")
            self._recorder.wait_until(time_s + 0.1)
