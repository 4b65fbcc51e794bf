#!/usr/bin/env python3
"""Checks the promises across two upgrades, while robots report and an operator writes.

The first stops all servers of an earlier release during a rollout. The second goes node by node to a feature level that
only tests enable. Half of the agents stay on the earlier release.

Usage: upgrade.py LAUNCHER_OF_THE_EARLIER_RELEASE
"""

import signal
import sys
from pathlib import Path

from cluster import LAUNCHER, NODE_NAMES
from harness import PromiseCheck, run_check
from timing import get_time, require_condition


def list_decisions(check: PromiseCheck) -> list[tuple]:
    fields = ("sequence", "stamp", "saved_at", "kind", "rollout", "cohort_ids")
    return [tuple(decision[field] for field in fields) for decision in check.read_resource("/decisions")["items"]]


def promote_model(check: PromiseCheck, name: str) -> str:
    digest = check.start_rollout(name, len(check.robots))
    check.promote_rollout(name, check.robots)
    return digest


def require_model(check: PromiseCheck, digest: str) -> None:
    require_condition(f"fleet on {digest}", lambda: check.count_robots(digest) == len(check.robots))


def upgrade_with_full_stop(check: PromiseCheck) -> None:
    promoted_digest = promote_model(check, "promoted-before")
    active_digest = check.start_rollout("active", len(check.robots))
    expected_decisions = list_decisions(check)

    check.run_koru("cluster stop")
    check.launcher = LAUNCHER
    for robot in check.robots[::2]:
        robot.launcher = LAUNCHER
        robot.restart_agent()
    check.recover_cluster()

    if list_decisions(check)[: len(expected_decisions)] != expected_decisions:
        check.violations.append("P1: the upgrade changed the saved decisions")
    require_model(check, active_digest)
    check.roll_back_and_wait("active", active_digest)
    require_model(check, promoted_digest)

    next_digest = promote_model(check, "promoted-after")
    check.roll_back("promoted-after", next_digest)
    require_model(check, promoted_digest)


def upgrade_node_by_node(check: PromiseCheck) -> None:
    level = check.read_resource("/cluster")["feature_level"]
    digest = check.start_rollout("rolling", len(check.robots))
    start_time = get_time()
    check.java_options += f" -Dkoru.test.maxFeatureLevel={level + 1}"
    for name in NODE_NAMES:
        if check.read_resource("/cluster")["feature_level"] != level:
            check.violations.append(f"the feature level rose before {name} was upgraded")
        check.signal_nodes([name], signal.SIGKILL)
        check.recover_cluster()
    require_condition("next feature level", lambda: check.read_resource("/cluster")["feature_level"] == level + 1)
    check.violations += [
        f"{robot.name} left the candidate during the rolling upgrade"
        for robot in check.robots
        if robot.switches[-1][0] > start_time
    ]
    check.roll_back("rolling", digest)


def upgrade_cluster(check: PromiseCheck) -> None:
    upgrade_with_full_stop(check)
    upgrade_node_by_node(check)
    check.check_robots([])


if __name__ == "__main__":
    sys.exit(run_check(Path(sys.argv[1]).resolve(), upgrade_cluster))
