"""Open bugs. Each scenario runs in setUp, where an error is not an expected failure."""

import json
import socket
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from koru_agent import HealthReport
from koru_agent.connection import AgentConnection

TIMEOUT_SECONDS = 30


class LostConfirmationTest(unittest.TestCase):
    """An agent stores a report, and dies before it confirms it."""

    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.addCleanup(mock.patch.stopall)
        mock.patch("koru_agent.connection.RECONNECT_DELAY_SECONDS", 0).start()
        socket_path = Path(directory.name) / "socket"
        connection = AgentConnection(socket_path)
        self.messages = []
        with socket.socket(socket.AF_UNIX) as server:
            server.settimeout(TIMEOUT_SECONDS)
            server.bind(str(socket_path))
            server.listen()
            for report_count in (1, 0):
                self.assertTrue(connection.try_attach())
                for _ in range(report_count):
                    self.assertTrue(connection.send_report(HealthReport(1000, working=True)))
                connection.close()
                with server.accept()[0] as agent, agent.makefile() as stream:
                    self.messages += [json.loads(line) for line in stream]

    @unittest.expectedFailure
    def test_stored_report_is_in_no_gap(self) -> None:
        self.assertNotIn("gap", [message["type"] for message in self.messages])
