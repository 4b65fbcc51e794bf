"""Open bugs. Each scenario runs in setUp, where an error is not an expected failure."""

import json
import socket
import tempfile
import time
import unittest
from pathlib import Path
from unittest import mock

from koru_agent import HealthReport, ModelRunner

TIMEOUT_SECONDS = 30


class IdleReporterTest(unittest.TestCase):
    """A robot that only reports while it waits for a task loses its candidate."""

    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.addCleanup(mock.patch.stopall)
        mock.patch("koru_agent.runner.IDLE_POLL_PERIOD_SECONDS", 0).start()
        mock.patch("koru_agent.messages.get_boot_time_millis", return_value=0).start()
        socket_path = Path(directory.name) / "socket"
        runner = ModelRunner(socket_path, str, self.fail)
        self.addCleanup(runner.close)
        with socket.socket(socket.AF_UNIX) as server:
            server.settimeout(TIMEOUT_SECONDS)
            server.bind(str(socket_path))
            server.listen()
            runner.select_model()
            self.agent = server.accept()[0]
        self.addCleanup(self.agent.close)
        permit = {"digest": "new", "grant_deadline_millis": 1000, "lease_deadline_millis": 5000}
        for digest, digest_permit in (("old", None), ("new", permit)):
            self.send_assignment(digest_permit, revert_sequence=0)
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while runner.select_model() != f"/models/{digest}":
                self.assertLess(time.monotonic(), deadline)
                time.sleep(0.01)

        self.send_assignment(None, revert_sequence=1)
        for _ in range(30):
            self.assertTrue(runner.send_report(HealthReport(1000, working=False)))
        self.messages = list(map(json.loads, self.agent.recv(1 << 20).splitlines()))
        self.assertTrue(runner.is_revert_due() or self.has_reverted())

    def send_assignment(self, permit: object, revert_sequence: int) -> None:
        assignment = {
            "type": "assignment",
            "model_directory": "/models",
            "fallback_digest": "old",
            "preload_digest": None if permit is None else "new",
            "permit": permit,
            "revert_sequence": revert_sequence,
        }
        self.agent.sendall(json.dumps(assignment).encode() + b"\n")

    def has_reverted(self) -> bool:
        return {"type": "running", "digest": "old", "revert_sequence": 1} in self.messages

    @unittest.expectedFailure
    def test_revert_is_confirmed_before_the_safe_stop_is_due(self) -> None:
        self.assertTrue(self.has_reverted())
