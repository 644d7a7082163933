import threading
import time

# Liveness bounds only detect a stall. They must hold under sanitizers on a busy machine.
LIVENESS_TIMEOUT_S = 60


def wait_until(predicate, description, timeout_s=LIVENESS_TIMEOUT_S):
    """Return the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}"
        time.sleep(0.05)
    return result


class BackgroundTask:
    """Runs self.run on a thread, and keeps its exception for the test's thread."""

    def __init__(self):
        self.stop_event = threading.Event()
        self._exception = None
        self._thread = threading.Thread(target=self._run_and_capture, daemon=True)

    def run(self):
        raise NotImplementedError

    def start(self):
        self._thread.start()
        return self

    def raise_if_failed(self):
        if self._exception:
            raise self._exception

    def join(self):
        self._thread.join(LIVENESS_TIMEOUT_S)
        assert not self._thread.is_alive(), f"{self} is running after {LIVENESS_TIMEOUT_S} s"
        self.raise_if_failed()

    def _run_and_capture(self):
        try:
            self.run()
        except Exception as exception:
            self._exception = exception
