#!/usr/bin/env python3
"""An expected failure: a robot with an agent of the first release must stay in service through two rollbacks in a row.

Exits with 0 while that bug exists, and with 1 if the robot stays in service or the set-up fails.

Usage: known_issues.py LAUNCHER_OF_THE_FIRST_RELEASE
"""

import sys
from pathlib import Path

from cluster import LAUNCHER
from harness import PromiseCheck, compute_digest, run_check
from timing import require_condition
from upgrade import promote_model, require_model


def roll_back_twice(check: PromiseCheck) -> None:
    """Only the servers are upgraded."""
    check.run_koru("cluster stop")
    check.launcher = LAUNCHER
    check.recover_cluster()
    (robot,) = check.robots
    second_digest = promote_model(check, "second")
    third_digest = promote_model(check, "third")
    check.roll_back("third", third_digest)
    require_model(check, second_digest)
    if robot.errors:
        check.add_violation(f"before the second rollback, {robot.name} got {robot.errors}")

    check.roll_back("second", second_digest)
    require_condition("safe stop or revert", lambda: robot.errors or check.count_robots(compute_digest("good")))

    if any(message["type"] == "safe_stop" for message in robot.errors):
        print(f"Expected failure: {robot.name} got {robot.errors}")
    else:
        check.add_violation(f"the expected failure did not occur: {robot.name} got no safe_stop")


if __name__ == "__main__":
    sys.exit(run_check(Path(sys.argv[1]).resolve(), roll_back_twice, {"robot-0": ("site-0", "pick")}))
