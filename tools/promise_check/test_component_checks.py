"""Shows that each check of a record with components accepts a correct one, and rejects it after one corruption."""

import unittest

import component_checks
from component_checks import Expectation, RobotRecord, Sample, compute_model_id

COMPONENTS = {"see-1": "see", "see-2": "see", "grip-1": "grip", "grip-2": "grip"}
SAVED_TIME = 50


class ComponentChecksTest(unittest.TestCase):
    """grip-2 requires see-2, which is rolled back at `SAVED_TIME`."""

    def setUp(self) -> None:
        self.robot = RobotRecord("robot", report_times=list(range(100)))
        for time, see, grip in [(0, 1, 1), (10, 2, 1), (20, 2, 2), (51, 2, 1), (52, 1, 1)]:
            self.add_sample(time, f"see-{see}", f"grip-{grip}")
        self.rows = [
            {"robot_id": "robot", "pick_attempts": index, "model_id": compute_model_id(model)}
            for index, model in enumerate(["see-1"] * 10 + ["see-2"] * 42 + ["see-1"] * 48)
        ]
        self.gap_count = 0

    def add_sample(self, time: float, see: str | None, grip: str | None) -> None:
        self.robot.samples.append(Sample(time, time, {"see": see, "grip": grip}))
        self.robot.samples.sort(key=lambda sample: sample.start_time)

    def find_violations(self) -> list[str]:
        return [
            *component_checks.check_expectation(self.robot, Expectation("hold", "grip", "grip-2", 20, 45)),
            *component_checks.check_expectation(self.robot, Expectation("P4", "see", "see-2", 80, is_forbidden=True)),
            *component_checks.check_switches(self.robot, COMPONENTS, {"see-2": SAVED_TIME}),
            *component_checks.check_requirement(self.robot, "grip-2", "see-1"),
            *component_checks.check_export(self.robot, "see", self.rows, self.gap_count),
        ]

    def assert_violation(self, expected_text: str) -> None:
        self.assertRegex("\n".join(self.find_violations()), expected_text)

    def test_accepts_a_correct_record(self) -> None:
        self.assertEqual([], self.find_violations())

    def test_accepts_a_lost_report_in_a_gap(self) -> None:
        del self.rows[30]
        self.gap_count = 1
        self.assertEqual([], self.find_violations())

    def test_rejects_an_interruption_of_an_expected_model(self) -> None:
        self.add_sample(30, "see-2", None)
        self.add_sample(30.1, "see-2", "grip-2")
        self.assert_violation("hold: robot ran")

    def test_rejects_a_late_revert(self) -> None:
        self.robot.samples[-1].end_time = 80.1
        self.assert_violation("P4: robot ran")

    def test_rejects_a_switch_after_the_rollback(self) -> None:
        self.add_sample(53, "see-2", "grip-1")
        self.add_sample(54, "see-1", "grip-1")
        self.assert_violation("P2: robot entered see-2")

    def test_rejects_a_model_of_another_component(self) -> None:
        self.add_sample(90, "see-1", "see-1")
        self.assert_violation("P2: robot ran see-1 as grip")

    def test_rejects_a_broken_requirement(self) -> None:
        self.add_sample(50.5, "see-1", "grip-2")
        self.assert_violation("requirement: ")

    def test_rejects_a_repeated_report(self) -> None:
        self.rows.append(self.rows[30])
        self.assert_violation("P3: report 30 of robot is stored 2 times")

    def test_rejects_a_lost_report(self) -> None:
        del self.rows[30]
        self.assert_violation("P3: the export lacks 1 reports")

    def test_rejects_a_stored_report_in_a_gap(self) -> None:
        self.gap_count = 1
        self.assert_violation("P3: the export lacks 0 reports")

    def test_rejects_an_unsent_report(self) -> None:
        self.robot.report_times.pop()
        self.assert_violation("P3: .* never sent")

    def test_rejects_a_report_under_another_model(self) -> None:
        self.rows[30]["model_id"] = compute_model_id("see-1")
        self.assert_violation("evidence: report 30")
