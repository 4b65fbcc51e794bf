#!/usr/bin/env python3
"""A robot with an agent of the first release must stay in service through two rollbacks in a row.

Usage: first_release_rollbacks.py LAUNCHER_OF_THE_FIRST_RELEASE
"""

import sys
from pathlib import Path

from cluster import LAUNCHER
from harness import PromiseCheck, compute_digest, run_check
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
    require_model(check, compute_digest("good"))
    if robot.errors:
        check.add_violation(f"in the second rollback, {robot.name} got {robot.errors}")


if __name__ == "__main__":
    sys.exit(run_check(Path(sys.argv[1]).resolve(), roll_back_twice, {"robot-0": ("site-0", "pick")}))
