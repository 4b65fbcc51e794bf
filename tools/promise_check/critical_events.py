#!/usr/bin/env python3
"""Checks that each critical event counts once during faults: the last allowed one rolls back, and no earlier one.

Usage: critical_events.py [SEED]. It keeps its temporary directory after a failure.
"""

import random
import threading
import time

import checks
from gate import FAULTS, start_canaries
from harness import PromiseCheck, run_seeded_check
from robot import Robot, create_periodic_events
from timing import require_condition, wait_until

# Summaries expire after 15 s without a connection, so only the raw report then has the event.
OUTAGE_SECONDS = 17
SETTLE_SECONDS = 20


def create_healthy_events(report_index: int, running_digest: str | None) -> dict[str, int]:
    return create_periodic_events(report_index, running_digest) | {"takeover_count": 0, "safety_stop_count": 0}


def report_safety_stop(robot: Robot) -> None:
    reported = threading.Event()

    def create_events(report_index: int, running_digest: str | None) -> dict[str, int]:
        robot.create_events = create_healthy_events
        reported.set()
        return create_healthy_events(report_index, running_digest) | {"safety_stop_count": 1}

    robot.create_events = create_events
    require_condition("safety stop", reported.is_set)


def report_around_fault(check: PromiseCheck, canaries: list[Robot], fault: str) -> None:
    """Report two events: one just before `fault`, and one during it."""
    print(f"Fault: {fault}", flush=True)
    leader = check.recover_cluster()
    report_safety_stop(random.choice(canaries))
    with check.inject_fault(fault, leader):
        report_safety_stop(random.choice(canaries))
        time.sleep(OUTAGE_SECONDS if fault == "kill all" else random.uniform(1, 6))
    check.recover_cluster()


def reach_event_limit(check: PromiseCheck, name: str) -> None:
    faults = random.sample([*FAULTS, "kill all"], len(FAULTS) + 1)
    event_limit = 2 * len(faults) + 1
    critical_events = [{"metric": "safety_stop", "count": event_limit}]
    digest = start_canaries(check, name, critical_events=critical_events)
    canaries = [robot for robot in check.robots if robot.get_running_digest() == digest]
    report_safety_stop(next(robot for robot in check.robots if robot not in canaries))
    for fault in faults:
        report_around_fault(check, canaries, fault)
    time.sleep(SETTLE_SECONDS)
    if check.count_robots(digest) != len(canaries):
        check.add_violation(f"P3: canaries left {name} after {event_limit - 1} of {event_limit} critical events")
    report_safety_stop(random.choice(canaries))
    if not wait_until(lambda: check.count_robots(digest) == 0, checks.REVERT_SECONDS):
        check.add_violation(f"gate: robots ran {name} {checks.REVERT_SECONDS} s after its last critical event")
    check.roll_back(name, digest)


def check_critical_events(check: PromiseCheck) -> None:
    for robot in check.robots:
        robot.create_events = create_healthy_events
    check.await_fleet()
    reach_event_limit(check, "release")
    check.check_robots([])


if __name__ == "__main__":
    run_seeded_check(check_critical_events)
