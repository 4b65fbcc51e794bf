"""Runs an ONNX Runtime session in a child process.

Creating a session holds the global interpreter lock. In the control process, it would block the
control loop and every revert until the load ends.
"""

import contextlib
import multiprocessing
import signal
import subprocess
import sys
import weakref
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any


def serve_session(graph_file: str, connection: Connection) -> None:
    """Answer each request with its outputs. An error ends the process."""
    import onnxruntime

    session = onnxruntime.InferenceSession(graph_file)
    with contextlib.suppress(EOFError, ConnectionError):
        while True:
            connection.send(session.run(*connection.recv()))


class SessionProcess:
    """The process ends when this object is garbage collected."""

    def __init__(self, graph_file: Path) -> None:
        self._connection, child_connection = multiprocessing.Pipe()
        descriptor = child_connection.fileno()
        # A terminal or a service manager signals all processes, and the control process must
        # detach first. The child inherits this thread's mask.
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGTERM])
        try:
            command = [sys.executable, __file__, str(graph_file), str(descriptor)]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=[descriptor])
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)
            child_connection.close()
        weakref.finalize(self, process.kill)

    def run_inference(self, output_names: list[str], inputs: dict[str, Any]) -> Any:
        """Wait for the load, if necessary. Raise EOFError or OSError if the process has failed."""
        self._connection.send((output_names, inputs))
        return self._connection.recv()


if __name__ == "__main__":
    serve_session(sys.argv[1], Connection(int(sys.argv[2])))
