"""Checks one robot's record against P2 to P5. Times are CLOCK_BOOTTIME seconds."""

import collections
import math
from collections.abc import Iterator

from robot import EVENT_FIELDS, Robot

GRANT_TTL_SECONDS = 1
REVERT_SECONDS = 30
LEASE_SECONDS = 120
LATE_SECONDS = 10
UNSYNCED_REPORT_SECONDS = 2


def find_revert_time(robot: Robot, digest: str) -> float:
    """Return when the robot last left the model, infinity if it still runs it, and 0 if it never did."""
    end_times = [time for time, _ in robot.switches[1:]] + [math.inf]
    return max((end for (_, model), end in zip(robot.switches, end_times) if model == digest), default=0)


def check_rollback(robot: Robot, digest: str, saved_time: float) -> Iterator[str]:
    for deadline in {permit["grant_deadline_millis"] / 1000 for permit in robot.permits if permit["digest"] == digest}:
        if deadline > saved_time + GRANT_TTL_SECONDS:
            yield f"P2: {robot.name} could activate {digest} {deadline - saved_time:.3f} s after its rollback"
    if find_revert_time(robot, digest) > saved_time + REVERT_SECONDS:
        yield f"P4: {robot.name} ran {digest} over {REVERT_SECONDS} s after its rollback"


def check_lease(robot: Robot, digest: str, majority_loss_time: float) -> Iterator[str]:
    if not majority_loss_time < find_revert_time(robot, digest) <= majority_loss_time + LEASE_SECONDS:
        yield f"P5: {robot.name} did not revert within {LEASE_SECONDS} s after the loss of the majority"


def check_reports(robot: Robot, rows: list[dict], late_intervals: list[tuple[float, float]]) -> Iterator[str]:
    """Reports of `late_intervals` must be flagged. Unconfirmed ones just before a kill of the agent may be lost."""
    flags = collections.defaultdict(list)
    for row in rows:
        if row["robot_id"] == robot.name:
            index = int(row["pick_attempts"])
            flags[index].append(row["late"] == "true")
            events = {field: int(row[column]) for column, (field, _) in EVENT_FIELDS.items()}
            if index < len(robot.report_events) and events != robot.report_events[index]:
                yield f"P3: report {index} of {robot.name} is stored with other event counts than were sent"
    for index, time in enumerate(robot.report_times):
        copies = flags.pop(index, [])
        unsynced = any(abs(kill_time - time) < UNSYNCED_REPORT_SECONDS for kill_time in robot.kill_times)
        may_be_lost = unsynced and index not in robot.confirmations.confirmed_indexes
        if len(copies) > 1 or not (copies or may_be_lost):
            yield f"P3: report {index} of {robot.name} is stored {len(copies)} times"
        elif copies == [False] and any(start < time < end for start, end in late_intervals):
            yield f"P3: report {index} of {robot.name} is not flagged as late"
    if flags:
        yield f"P3: the export has {len(flags)} reports that {robot.name} never sent"


def check_timely_reports(robot: Robot, rows: list[dict], drain_time: float) -> Iterator[str]:
    """Every report was acknowledged by `drain_time`, which bounds the age of the last ones."""
    start_time = max([drain_time - LATE_SECONDS] + [time + UNSYNCED_REPORT_SECONDS for time in robot.kill_times])
    indexes = {index for index, time in enumerate(robot.report_times) if time > start_time}
    for row in rows:
        if row["robot_id"] == robot.name and row["late"] == "true" and int(row["pick_attempts"]) in indexes:
            yield f"P3: timely report {row['pick_attempts']} of {robot.name} is flagged as late"


def check_gaps(robot: Robot, totals: dict) -> Iterator[str]:
    """A gap whose confirmation was lost is declared again, so it may count twice."""
    minimum = max(robot.confirmations.confirmed_gap_count, len(robot.report_times) - totals["report_count"])
    maximum = robot.confirmations.declared_gap_count
    if not minimum <= totals["gap_report_count"] <= maximum:
        yield f"P3: gap_report_count of {robot.name} is {totals['gap_report_count']}, expected {minimum} to {maximum}"
