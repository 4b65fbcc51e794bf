"""Runs an ONNX Runtime session in a child process.

Creating a session holds the global interpreter lock. In the control process, it would block the
control loop and every revert until the load ends.
"""

import contextlib
import multiprocessing
import signal
import weakref
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any


def serve_session(graph_file: Path, connection: Connection) -> None:
    """Answer each request with its outputs. An error ends the process."""
    import onnxruntime

    # A terminal signals the whole group, and the control process must detach first.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    session = onnxruntime.InferenceSession(graph_file)
    with contextlib.suppress(EOFError, ConnectionError):
        while True:
            connection.send(session.run(*connection.recv()))


class SessionProcess:
    """The process ends when this object is garbage collected."""

    def __init__(self, graph_file: Path) -> None:
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        process = context.Process(
            target=serve_session, args=(graph_file, child_connection), daemon=True
        )
        process.start()
        child_connection.close()
        weakref.finalize(self, process.kill)

    def run_inference(self, output_names: list[str], inputs: dict[str, Any]) -> Any:
        """Wait for the load, if necessary. Raise EOFError or OSError if the process has failed."""
        self._connection.send((output_names, inputs))
        return self._connection.recv()
