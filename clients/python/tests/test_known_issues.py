"""Open bugs. Each scenario runs in setUp, where an error is not an expected failure."""

import json
import socket
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from koru_agent import HealthReport
from koru_agent.connection import AgentConnection

REPORT_COUNT = 3
TIMEOUT_SECONDS = 30


class GapTestCase(unittest.TestCase):
    """Starts with a connection whose reports were sent while no agent ran."""

    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.addCleanup(mock.patch.stopall)
        mock.patch("koru_agent.connection.RECONNECT_DELAY_SECONDS", 0).start()
        self.socket_path = Path(directory.name) / "socket"
        self.connection = AgentConnection(self.socket_path)
        for _ in range(REPORT_COUNT):
            self.assertFalse(self.connection.send_report(HealthReport(1000, working=True)))

    def read_gap_report_count(self, connection: AgentConnection) -> int:
        """Run an agent that reads one connection's messages, and dies before it confirms them."""
        with socket.socket(socket.AF_UNIX) as server:
            server.settimeout(TIMEOUT_SECONDS)
            server.bind(str(self.socket_path))
            server.listen()
            self.assertTrue(connection.try_attach())
            connection.close()
            with server.accept()[0] as agent, agent.makefile() as stream:
                messages = [json.loads(line) for line in stream]
        self.socket_path.unlink()
        return sum(message["report_count"] for message in messages if message["type"] == "gap")


class LostConfirmationTest(GapTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.gap_report_counts = [self.read_gap_report_count(self.connection) for _ in range(2)]
        self.assertEqual(self.gap_report_counts[0], REPORT_COUNT)

    @unittest.expectedFailure
    def test_gaps_count_each_lost_report_once(self) -> None:
        self.assertEqual(sum(self.gap_report_counts), REPORT_COUNT)


class CloseWithoutAgentTest(GapTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.connection.detach()
        self.gap_report_count = self.read_gap_report_count(AgentConnection(self.socket_path))

    @unittest.expectedFailure
    def test_unconfirmed_reports_become_a_gap(self) -> None:
        self.assertEqual(self.gap_report_count, REPORT_COUNT)
