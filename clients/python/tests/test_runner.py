import contextlib
import itertools
import json
import logging
import os
import select
import signal
import socket
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

from koru_agent import HealthReport, ModelRunner
from koru_agent.connection import RECONNECT_DELAY_SECONDS
from koru_agent.messages import Message

TIMEOUT_SECONDS = 30


def load_model(path: Path | None) -> str:
    return "installed" if path is None else path.read_text()


def create_gap(report_count: int, offset: int) -> list[Message]:
    """Agents of earlier releases refuse a gap that has any other field."""
    gap_id = {"type": "gap_id", "client_id": mock.ANY, "offset": offset}
    return [gap_id, {"type": "gap", "report_count": report_count}]


class ModelRunnerTest(unittest.TestCase):
    def setUp(self) -> None:
        logging.disable()
        temporary_directory = tempfile.TemporaryDirectory()
        self.addCleanup(temporary_directory.cleanup)
        self.directory = Path(temporary_directory.name)
        for digest in ("old", "new"):
            (self.directory / digest).write_text(f"{digest} model")
        # A test that only reports must not reconnect, however slow it is.
        self.poll_period = mock.patch("koru_agent.runner.IDLE_POLL_PERIOD_SECONDS", 3600)
        self.poll_period.start()
        self.clock = mock.patch("koru_agent.messages.get_boot_time_millis", return_value=0).start()
        self.addCleanup(mock.patch.stopall)
        self.stop_reasons: list[str] = []
        self.runner = ModelRunner(self.directory / "socket", load_model, self.stop_reasons.append)
        self.addCleanup(self.runner.close)
        self.server = socket.socket(socket.AF_UNIX)
        self.addCleanup(self.server.close)
        self.server.bind(str(self.directory / "socket"))
        self.server.listen()
        self.assertIsNone(self.runner.select_model())
        self.accept_connection()
        self.send_assignment()
        self.wait_until(lambda: self.runner.select_model() == "old model")

    def accept_connection(self) -> None:
        def is_connecting() -> bool:
            self.runner.select_model()
            return bool(select.select([self.server], [], [], 0)[0])

        self.wait_until(is_connecting)
        self.agent = self.server.accept()[0]
        self.addCleanup(self.agent.close)
        self.received = b""

    def send_assignment(self, **fields: object) -> None:
        defaults = dict(fallback_digest="old", preload_digest=None, permit=None, revert_sequence=0)
        header = {"type": "assignment", "model_directory": str(self.directory)}
        self.agent.sendall(json.dumps({**header, **defaults, **fields}).encode() + b"\n")

    def wait_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)

    def wait_for_message(self, expected: Message) -> None:
        def is_received() -> bool:
            self.runner.select_model()
            with contextlib.suppress(BlockingIOError):
                self.received += self.agent.recv(65536, socket.MSG_DONTWAIT)
            return expected in map(json.loads, self.received.splitlines())

        self.wait_until(is_received)

    def wait_for_gap(self, report_count: int, offset: int) -> str:
        """Return the client_id of the gap that follows the attach request."""
        expected = create_gap(report_count, offset)
        self.wait_for_message(expected[-1])
        attach, identify, *gap = map(json.loads, self.received.splitlines()[:4])
        self.assertEqual((attach["type"], gap), ("attach", expected))
        self.assertEqual(identify, {**gap[0], "type": "identify", "clock_millis": mock.ANY})
        return str(gap[0]["client_id"])

    def grant_new_model(self) -> None:
        self.send_assignment(preload_digest="new")
        self.wait_for_message({"type": "safe_point", "digest": "new", "clock_millis": 0})
        self.assertEqual(self.runner.select_model(), "old model")
        permit = {"digest": "new", "grant_deadline_millis": 1000, "lease_deadline_millis": 5000}
        self.send_assignment(preload_digest="new", permit=permit)

    def test_main_component_attaches_as_with_an_agent_without_components(self) -> None:
        first_line = self.agent.recv(65536).split(b"\n")[0]
        self.assertEqual(json.loads(first_line), {"type": "attach", "version": 2})

    def test_invalid_component_is_refused(self) -> None:
        for component in ("", "1st", "Arm", "arm/left", "arm\n", "a" * 33):
            with self.assertRaisesRegex(ValueError, "component .* must have"):
                ModelRunner(self.directory / "socket", load_model, print, component)

    def test_candidate_runs_until_the_lease_deadline(self) -> None:
        self.grant_new_model()
        self.assertEqual(self.runner.select_model(), "new model")
        self.clock.return_value = 4999
        self.assertFalse(self.runner.is_revert_due())
        self.clock.return_value = 5000
        self.assertTrue(self.runner.is_revert_due())
        self.assertEqual(self.runner.select_model(), "old model")

    def test_expired_grant_is_not_used(self) -> None:
        self.grant_new_model()
        self.clock.return_value = 1000
        self.assertEqual(self.runner.select_model(), "old model")

    def test_confirms_the_withdrawal_of_an_unused_permit(self) -> None:
        self.grant_new_model()
        self.send_assignment(revert_sequence=1)
        self.wait_for_message({"type": "running", "digest": "old", "revert_sequence": 1})

    def test_reverts_when_the_agent_exits(self) -> None:
        self.grant_new_model()
        self.assertEqual(self.runner.select_model(), "new model")
        self.server.close()
        self.agent.close()
        self.assertEqual(self.runner.select_model(), "old model")
        self.assertFalse(self.runner.send_report(HealthReport(1000, working=True)))

    def test_declares_unconfirmed_reports_as_a_gap(self) -> None:
        report = HealthReport(1000, working=True)
        for _ in range(5):
            self.runner.send_report(report)
        self.agent.sendall(b'{"type": "saved", "report_count": 3}\n')
        self.agent.close()
        self.assertFalse(self.runner.send_report(report))
        self.accept_connection()
        self.wait_for_gap(3, offset=3)

    def test_reports_have_a_time_once_the_agent_accepts_it(self) -> None:
        report = HealthReport(1000, working=True)
        self.runner.send_report(report)
        self.wait_for_message(report.create_message())
        self.agent.sendall(b'{"type": "identified"}\n')
        self.runner.select_model()
        with mock.patch("koru_agent.connection.get_boot_time_millis", return_value=1234):
            self.runner.send_report(report)
        self.wait_for_message({**report.create_message(), "clock_millis": 1234})

    def test_gap_keeps_its_offset_until_it_is_confirmed(self) -> None:
        client_ids = set()
        for expected_gap, saved_count in [((1, 0), 0), ((2, 0), 2), ((1, 2), 0)]:
            self.agent.close()
            self.runner.send_report(HealthReport(1000, working=True))
            self.accept_connection()
            client_ids.add(self.wait_for_gap(*expected_gap))
            if saved_count > 0:
                self.agent.sendall(b'{"type": "saved", "report_count": %d}\n' % saved_count)
        self.assertEqual(len(client_ids), 1)

    def test_close_without_an_agent_leaves_its_gap_in_a_file(self) -> None:
        (self.directory / "socket.gaps").mkdir()
        self.server.close()
        self.agent.close()
        for _ in range(3):
            self.runner.send_report(HealthReport(1000, working=True))
        self.runner.close()
        (gap_file,) = (self.directory / "socket.gaps").iterdir()
        self.assertRegex(gap_file.name, "^[0-9a-f]{16}-0-3$")

    def test_recall_releases_the_preloaded_model_before_it_loads_the_fallback(self) -> None:
        os.mkfifo(self.directory / "slow")
        self.send_assignment(preload_digest="new")
        self.wait_for_message({"type": "loaded", "digest": "new"})
        (self.directory / "new").write_text("reloaded model")
        self.send_assignment(fallback_digest="slow", preload_digest="new", revert_sequence=1)
        self.runner.select_model()
        (self.directory / "slow").write_text("fallback model")
        permit = {"digest": "new", "grant_deadline_millis": 1000, "lease_deadline_millis": 5000}
        self.send_assignment(fallback_digest="slow", preload_digest="new", permit=permit)
        self.wait_until(lambda: self.runner.select_model() == "reloaded model")

    def test_attaches_again_after_a_refusal(self) -> None:
        self.agent.close()
        self.accept_connection()
        self.agent.recv(65536)
        self.agent.sendall(b'{"type": "error", "message": "already attached"}\n')
        self.wait_for_message({"type": "attach", "version": 2})

    def test_failed_load_is_reported(self) -> None:
        self.send_assignment(preload_digest="missing")
        self.wait_for_message({"type": "failed", "digest": "missing"})
        self.assertEqual(self.runner.select_model(), "old model")

    def test_runtime_failure_reverts_without_the_agent(self) -> None:
        self.grant_new_model()
        self.assertEqual(self.runner.select_model(), "new model")
        self.runner.report_failure()
        self.assertEqual(self.runner.select_model(), "old model")
        self.wait_for_message({"type": "failed", "digest": "new"})

    def test_leaves_service_without_a_valid_model(self) -> None:
        self.send_assignment(fallback_digest=None)
        self.agent.sendall(b'{"type": "safe_stop", "reason": "revoked"}\n')
        self.assertIsNone(self.runner.select_model())
        self.assertEqual(self.stop_reasons, ["revoked"])

    def test_exception_of_the_stop_callback_discards_no_assignment(self) -> None:
        self.agent.sendall(b'{"type": "safe_stop", "reason": "revoked"}\n')
        self.send_assignment(fallback_digest=None)
        with mock.patch.object(self.runner, "_stop_robot", side_effect=OSError):
            self.assertRaises(OSError, self.runner.select_model)
        self.assertIsNone(self.runner.select_model())

    def test_robot_that_only_reports_still_preloads(self) -> None:
        def is_loaded() -> bool:
            self.runner.send_report(HealthReport(10, working=False))
            return b'"loaded", "digest": "new"' in self.agent.recv(65536)

        self.poll_period.stop()
        self.runner.select_model()
        self.send_assignment(preload_digest="new")
        self.wait_until(is_loaded)

    def test_robot_that_only_reports_reconnects(self) -> None:
        self.poll_period.stop()
        self.runner.select_model()
        self.agent.close()
        self.wait_until(lambda: self.runner.send_report(HealthReport(10, working=False)))

    def test_frozen_agent_does_not_block_reports(self) -> None:
        results = [self.runner.send_report(HealthReport(1, working=True)) for _ in range(40_000)]
        self.assertEqual((results[0], results[-1]), (True, False))

    def read_remaining_messages(self) -> list[Message]:
        self.agent.settimeout(TIMEOUT_SECONDS)
        with self.agent.makefile() as stream:
            return [json.loads(line) for line in stream]

    def test_close_accounts_for_every_report_although_the_agent_is_frozen(self) -> None:
        for _ in range(5000):
            self.runner.send_report(HealthReport(1, working=True))
        self.runner.close()
        *messages, gap_id, gap, last_gap_id, detach = self.read_remaining_messages()
        report_count = sum(message["type"] == "report" for message in messages)
        self.assertEqual([gap_id, gap], create_gap(5000 - report_count, offset=report_count))
        self.assertEqual(last_gap_id["client_id"], gap_id["client_id"])
        self.assertEqual(detach, {"type": "detach"})

    def close_with_saved_reports(self, saved_count: int) -> list[str]:
        """Close after three reports, and return the names of the gap files."""

        def confirm_reports() -> None:
            with self.agent.makefile() as stream:
                next(line for line in stream if "detach" in line)
            self.agent.sendall(b'{"type": "saved", "report_count": %d}\n' % saved_count)
            self.agent.close()

        (self.directory / "socket.gaps").mkdir()
        for _ in range(3):
            self.runner.send_report(HealthReport(1000, working=True))
        thread = threading.Thread(target=confirm_reports)
        thread.start()
        self.addCleanup(thread.join)
        with mock.patch("koru_agent.connection.CLOSE_TIMEOUT_SECONDS", TIMEOUT_SECONDS):
            self.runner.close()
        return [path.name for path in (self.directory / "socket.gaps").iterdir()]

    def test_close_leaves_no_gap_once_the_agent_has_saved_every_report(self) -> None:
        self.assertEqual(self.close_with_saved_reports(3), [])

    def test_close_leaves_a_gap_for_what_an_exiting_agent_did_not_save(self) -> None:
        (name,) = self.close_with_saved_reports(2)
        self.assertRegex(name, "^[0-9a-f]{16}-2-1$")

    def test_first_report_connects(self) -> None:
        runner = ModelRunner(self.directory / "socket", load_model, self.stop_reasons.append)
        self.addCleanup(runner.close)
        self.assertTrue(runner.send_report(HealthReport(1000, working=False)))

    def test_waits_for_the_latest_lease_after_a_long_pause(self) -> None:
        def send_backlog() -> None:
            with self.agent.makefile() as stream:
                next(line for line in stream if "get_status" in line)
            permit = {"digest": "new", "grant_deadline_millis": 0, "lease_deadline_millis": 9000}
            self.send_assignment(preload_digest="new", permit=permit)
            self.agent.sendall(b'{"type": "status"}\n')

        self.grant_new_model()
        with mock.patch("koru_agent.runner.BACKLOG_TIMEOUT_SECONDS", 0):
            self.assertEqual(self.runner.select_model(), "new model")
        self.clock.return_value = 6000
        threading.Thread(target=send_backlog, daemon=True).start()
        with mock.patch("koru_agent.runner.WAIT_SECONDS", TIMEOUT_SECONDS):
            self.assertEqual(self.runner.select_model(), "new model")

    def test_overflow_of_the_queue_is_no_crash(self) -> None:
        while self.runner.send_report(HealthReport(1, working=True)):
            pass
        self.assertEqual(self.read_remaining_messages()[-1], {"type": "detach"})

    def test_exception_of_a_signal_handler_sends_no_report_twice(self) -> None:
        def raise_at_event(*arguments: object) -> None:
            if next(event_indexes) == interval_millis:
                raise KeyboardInterrupt

        for interval_millis in range(200):
            event_indexes = itertools.count()
            with contextlib.suppress(KeyboardInterrupt):
                sys.setprofile(raise_at_event)
                self.runner.send_report(HealthReport(interval_millis, working=True))
                sys.setprofile(None)
        self.runner.close()
        messages = self.read_remaining_messages()
        intervals = [report["interval_millis"] for report in messages if report["type"] == "report"]
        self.assertEqual(intervals, sorted(set(intervals)))
        self.assertEqual(intervals[-1], 199)

    def test_counts_of_other_types_become_integers(self) -> None:
        report = HealthReport(1, True, takeover_count=True, counters={"drop_count": True})
        line = json.dumps(report.create_message())
        self.assertIn('"takeover_count": 1', line)
        self.assertIn('"drop_count": 1', line)

    def test_counter_that_is_no_number_keeps_the_rest_of_the_report(self) -> None:
        for count in (None, "many", float("nan"), float("inf")):
            counters: dict[str, Any] = {"drop_count": count, "jam_count": 2}
            message = HealthReport(1, True, counters=counters).create_message()
            self.assertEqual(message["counters"], {"drop_count": None, "jam_count": 2})

    def test_value_that_is_no_series_of_numbers_keeps_the_rest_of_the_report(self) -> None:
        values: dict[str, Any] = {"force": [4.2, None, "low", 10**400], "time": 3, "mass": None}
        message = HealthReport(1, True, values=values).create_message()
        expected = {"force": [4.2, None, None, None], "time": [3], "mass": [None]}
        self.assertEqual(message["values"], expected)

    def test_report_with_many_measurements_fits_in_a_line(self) -> None:
        report = HealthReport(1, True, takeover_count=1, values={"force": [1 / 3] * 4000})
        message = report.create_message()
        self.assertLess(len(json.dumps(message)), 65536)
        self.assertEqual((message["takeover_count"], len(message["values"]["force"])), (1, 513))

    def test_reads_the_assignment_of_a_new_agent_before_the_next_task(self) -> None:
        def revoke_model() -> None:
            self.agent = self.server.accept()[0]
            self.addCleanup(self.agent.close)
            self.send_assignment(fallback_digest=None)

        self.agent.close()
        time.sleep(RECONNECT_DELAY_SECONDS)
        threading.Timer(0.1, revoke_model).start()
        with mock.patch("koru_agent.runner.WAIT_SECONDS", TIMEOUT_SECONDS):
            self.assertIsNone(self.runner.select_model())

    def test_withdrawn_model_is_loaded_again(self) -> None:
        self.send_assignment(fallback_digest=None, revert_sequence=1)
        self.assertIsNone(self.runner.select_model())
        (self.directory / "old").write_text("other files")
        self.send_assignment(revert_sequence=1)
        self.wait_until(lambda: self.runner.select_model() == "other files")

    def test_model_that_is_replaced_during_its_load_is_loaded_again(self) -> None:
        os.mkfifo(self.directory / "slow")
        self.send_assignment(fallback_digest="slow", revert_sequence=1)
        self.runner.select_model()
        with (self.directory / "slow").open("w") as pipe:
            (self.directory / "new").rename(self.directory / "slow")
            pipe.write("replaced model")
        self.wait_until(lambda: self.runner.select_model() == "new model")

    def test_forked_worker_does_not_keep_the_socket_open(self) -> None:
        worker_id = os.fork()
        if worker_id == 0:
            signal.pause()
        self.addCleanup(os.waitpid, worker_id, 0)
        self.addCleanup(os.kill, worker_id, signal.SIGKILL)
        self.runner.close()
        self.agent.settimeout(TIMEOUT_SECONDS)
        with self.agent.makefile() as stream:
            self.assertEqual(json.loads(stream.readlines()[-1]), {"type": "detach"})

    def test_sends_named_metrics_as_valid_json(self) -> None:
        values = {"cycle_time_seconds": [4.5, float("nan")]}
        self.runner.send_report(HealthReport(10, False, counters={"drop_count": 0}, values=values))
        header = {"type": "report", "confirm": True, "interval_millis": 10, "working": False}
        metrics = {"counters": {"drop_count": 0}, "values": {"cycle_time_seconds": [4.5, None]}}
        self.wait_for_message({**header, **metrics})
