#!/usr/bin/env python3
"""Checks that a cohort rollback which a robot returns after a rebuild follows the cohort's names, and not its id.

Usage: lost_cohorts.py [SEED]. It keeps its temporary directory after a failure.
"""

import math
import random
import time

import checks
from harness import PromiseCheck, run_seeded_check
from recovery import SETTLE_SECONDS, rebuild_cluster
from robot import Robot
from timing import require_condition, wait_until


def move_robots(check: PromiseCheck, robots: list[Robot], site: str) -> None:
    check.import_fleet({robot.name: (site, "pick") for robot in robots}, "--confirm")


def lose_cohorts(check: PromiseCheck) -> None:
    check.await_fleet()
    check.writes.stop()
    known_good_digest = check.robots[0].get_fallback_digest()
    check.run_koru("cluster backup koru.backup")
    reverted_robot, offline_robot, unaffected_robot = random.sample(check.robots, 3)
    move_robots(check, [reverted_robot, offline_robot], "reverted")
    move_robots(check, [unaffected_robot], "unaffected")
    digest = check.start_rollout("release", len(check.robots))
    check.promote_rollout("release", check.robots)
    time.sleep(SETTLE_SECONDS)
    offline_robot.kill_agent()
    check.run_koru("rollout rollback release --cohort reverted/a/pick")
    require_condition("revert", lambda: reverted_robot.get_running_digest() != digest)
    time.sleep(SETTLE_SECONDS)
    reverted_robot.kill_agent()
    unaffected_robot.kill_agent()

    rebuild_cluster(check)
    check.recover_cluster(expected_warning="koru model baseline")
    # The first new cohort takes the id of the one that was rolled back.
    move_robots(check, [unaffected_robot], "unaffected")
    for robot in (unaffected_robot, reverted_robot):
        robot.restart_agent()
        time.sleep(2 * SETTLE_SECONDS)
    move_robots(check, [offline_robot], "reverted")
    offline_robot.restart_agent()
    if not wait_until(lambda: offline_robot.get_running_digest() == known_good_digest, checks.REVERT_SECONDS):
        check.add_violation("P4: a robot whose cohort was imported after the return of its rollback did not revert")
    if checks.find_revert_time(unaffected_robot, digest) < math.inf:
        check.add_violation("P2: a robot left its model, because its cohort took the id of a rolled-back one")
    check.check_rollbacks()


if __name__ == "__main__":
    run_seeded_check(lose_cohorts)
