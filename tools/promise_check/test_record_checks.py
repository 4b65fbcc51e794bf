"""Shows that each check of a record accepts a correct one, and rejects it after one corruption."""

import collections
import csv
import tempfile
import unittest
from collections.abc import Iterable
from pathlib import Path
from unittest import mock

import checks
from client import Call
from exports import find_export_violations
from robot import EVENT_FIELDS, Robot, create_periodic_events
from writes import WriteRecorder

REPORT_COUNT = 30
SAVED_TIME = 100


def create_robot() -> Robot:
    """The robot sent a confirmed report in each second, and left the candidate 1 s after `SAVED_TIME`."""
    with mock.patch("robot.threading.Thread"), mock.patch.object(Robot, "_start_agent"):
        robot = Robot(Path("koru"), Path("robot"))
    robot.report_times = list(range(REPORT_COUNT))
    robot.report_events = [create_periodic_events(index, None) for index in range(REPORT_COUNT)]
    robot.confirmations.confirmed_indexes = set(range(REPORT_COUNT))
    robot.switches += [(1, "candidate"), (SAVED_TIME + 1, "good")]
    robot.permits = [{"digest": "candidate", "grant_deadline_millis": 1000 * SAVED_TIME}]
    return robot


def create_rows(robot: Robot) -> list[dict]:
    return [
        {"robot_id": robot.name, "session_id": "1", "sequence": index + 1, "late": "false"}
        | {column: events[field] for column, (field, _) in EVENT_FIELDS.items()}
        for index, events in enumerate(robot.report_events)
    ]


class RecordTest(unittest.TestCase):
    def setUp(self) -> None:
        self.robot = create_robot()
        self.rows = create_rows(self.robot)

    def assert_violation(self, violations: Iterable[str], expected_text: str) -> None:
        self.assertRegex("\n".join(violations), expected_text)


class RevertChecksTest(RecordTest):
    def test_accepts_a_timely_revert(self) -> None:
        self.assertEqual([], list(checks.check_rollback(self.robot, "candidate", SAVED_TIME)))
        self.assertEqual([], list(checks.check_lease(self.robot, "candidate", SAVED_TIME - 119)))

    def test_rejects_a_grant_after_the_rollback(self) -> None:
        self.robot.permits[0]["grant_deadline_millis"] += 1001
        self.assert_violation(checks.check_rollback(self.robot, "candidate", SAVED_TIME), "P2: .* could activate")

    def test_rejects_a_late_revert(self) -> None:
        self.robot.switches[-1] = (SAVED_TIME + 30.1, "good")
        self.assert_violation(checks.check_rollback(self.robot, "candidate", SAVED_TIME), "P4: .* over 30 s")

    def test_rejects_a_return_to_the_model(self) -> None:
        self.robot.switches.append((SAVED_TIME + 2, "candidate"))
        self.assert_violation(checks.check_rollback(self.robot, "candidate", SAVED_TIME), "P4: .* over 30 s")

    def test_rejects_an_exceeded_lease(self) -> None:
        self.assert_violation(checks.check_lease(self.robot, "candidate", SAVED_TIME - 119.1), "P5")

    def test_rejects_a_lease_check_of_a_model_that_never_ran(self) -> None:
        self.assert_violation(checks.check_lease(self.robot, "other", SAVED_TIME), "P5")


class ReportChecksTest(RecordTest):
    def test_accepts_a_complete_export(self) -> None:
        totals = {"report_count": REPORT_COUNT, "gap_report_count": 0}
        self.assertEqual([], list(checks.check_reports(self.robot, self.rows, [])))
        self.assertEqual([], list(checks.check_timely_reports(self.robot, self.rows, REPORT_COUNT)))
        self.assertEqual([], list(checks.check_gaps(self.robot, totals)))

    def test_rejects_a_duplicate(self) -> None:
        self.assert_violation(checks.check_reports(self.robot, self.rows + self.rows[5:6], []), "stored 2 times")

    def test_rejects_the_loss_of_a_confirmed_report_at_a_kill(self) -> None:
        self.robot.kill_times.append(REPORT_COUNT)
        self.assert_violation(checks.check_reports(self.robot, self.rows[:-1], []), "stored 0 times")

    def test_rejects_the_loss_of_an_unconfirmed_report_without_a_kill(self) -> None:
        self.robot.confirmations.confirmed_indexes.clear()
        self.assert_violation(checks.check_reports(self.robot, self.rows[:-1], []), "stored 0 times")

    def test_rejects_a_changed_count(self) -> None:
        self.rows[5]["takeovers"] = 1
        self.assert_violation(checks.check_reports(self.robot, self.rows, []), "other event counts")

    def test_rejects_an_invented_report(self) -> None:
        self.rows.append(self.rows[0] | {"pick_attempts": REPORT_COUNT})
        self.assert_violation(checks.check_reports(self.robot, self.rows, []), "never sent")

    def test_rejects_a_missing_late_flag(self) -> None:
        self.assert_violation(checks.check_reports(self.robot, self.rows, [(4, 6)]), "not flagged as late")

    def test_rejects_a_wrong_late_flag(self) -> None:
        self.rows[-1]["late"] = "true"
        self.assert_violation(checks.check_timely_reports(self.robot, self.rows, REPORT_COUNT), "is flagged as late")

    def test_rejects_a_loss_without_a_gap(self) -> None:
        totals = {"report_count": REPORT_COUNT - 1, "gap_report_count": 0}
        self.assert_violation(checks.check_gaps(self.robot, totals), "gap_report_count")

    def test_rejects_a_gap_without_a_loss(self) -> None:
        totals = {"report_count": REPORT_COUNT, "gap_report_count": 1}
        self.assert_violation(checks.check_gaps(self.robot, totals), "gap_report_count")


class ExportChecksTest(RecordTest):
    def find_violations(self, **changed_totals: int) -> list[str]:
        """The totals are those of the uncorrupted rows."""
        events = collections.Counter({column: 0 for column in EVENT_FIELDS})
        for row in create_rows(self.robot):
            events.update({column: row[column] for column in EVENT_FIELDS})
        totals = {"robot_id": self.robot.name, "events": events}
        totals |= {"report_count": REPORT_COUNT, "gap_report_count": 0, "late_report_count": 0} | changed_totals
        client = mock.Mock(**{"send_request.return_value": Call(0, 0, "ok", {"robots": [totals]})})
        with tempfile.NamedTemporaryFile("w") as file:
            writer = csv.DictWriter(file, create_rows(self.robot)[0].keys())
            writer.writeheader()
            writer.writerows(self.rows)
            file.flush()
            return find_export_violations(client, Path(file.name))

    def test_accepts_equal_totals(self) -> None:
        self.assertEqual([], self.find_violations())

    def test_rejects_other_totals(self) -> None:
        for field in ("report_count", "gap_report_count", "late_report_count"):
            with self.subTest(field):
                self.assert_violation(self.find_violations(**{field: 1}), "has totals")

    def test_rejects_a_repeated_sequence_number(self) -> None:
        self.rows[5]["sequence"] = 1
        self.assert_violation(self.find_violations(), "not distinct")

    def test_rejects_an_empty_export(self) -> None:
        self.rows.clear()
        self.assert_violation(self.find_violations(), "is empty")


class WriteChecksTest(RecordTest):
    def setUp(self) -> None:
        self.client = mock.Mock()
        with mock.patch("writes.ThreadPoolExecutor"):
            self.recorder = WriteRecorder(self.client)
        self.recorder.writes = {
            outcome: Call(start_time=1, end_time=2, outcome=outcome, body={})
            for outcome in ("ok", "refused", "unknown")
        }

    def find_violations(self, *listed_names: str) -> list[str]:
        self.client.send_request.return_value = Call(10, 11, "ok", {"items": [{"name": name} for name in listed_names]})
        return self.recorder.find_violations()

    def test_accepts_both_results_of_an_unknown_outcome(self) -> None:
        self.assertEqual([], self.find_violations("ok"))
        self.assertEqual([], self.find_violations("ok", "unknown"))

    def test_rejects_a_lost_write(self) -> None:
        self.assert_violation(self.find_violations(), "confirmed write ok is missing")

    def test_rejects_a_refused_write_with_an_effect(self) -> None:
        self.assert_violation(self.find_violations("ok", "refused"), "refused write refused took effect")

    def test_rejects_a_read_that_loses_an_entry(self) -> None:
        self.find_violations("ok", "unknown")
        self.assert_violation(self.find_violations("ok"), "lost")

    def test_rejects_a_record_without_a_confirmed_write(self) -> None:
        del self.recorder.writes["ok"]
        self.assert_violation(self.find_violations(), "no write succeeded")

    def test_rejects_a_failed_final_read(self) -> None:
        self.client.send_request.return_value = Call(10, 11, "unknown", {})
        self.assert_violation(self.recorder.find_violations(), "final read failed")

    def test_rejects_a_write_by_a_revoked_token(self) -> None:
        self.client.send_request.return_value = Call(1, 2, "ok", {})
        self.recorder.stop()
        self.recorder._use_revoked_token()
        saved_names = self.recorder.writes.keys() - {"refused"}
        self.assert_violation(self.find_violations(*saved_names), "a revoked token created")
