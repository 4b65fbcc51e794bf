#!/usr/bin/env python3
"""Checks the promises across upgrades, while robots report and an operator writes.

One cluster of the first release stops all servers during a rollout, to upgrade to the second. It then upgrades node by
node to this tree, with agents of all three. Two more clusters go from the first release directly to this tree: one as
documented, and one node by node, against the instructions.

Usage: upgrade.py LAUNCHER_OF_THE_FIRST_RELEASE LAUNCHER_OF_THE_SECOND_RELEASE
"""

import signal
import sys
import time
from pathlib import Path

from cluster import LAUNCHER, NODE_NAMES, reserve_port_blocks
from harness import PromiseCheck, run_check
from robot import Robot
from timing import get_time, require_condition

MIXED_RELEASE_SECONDS = 10
# Several of the periods in which the leader compares the levels of the nodes.
LEVEL_CHECK_SECONDS = 3


def list_decisions(check: PromiseCheck) -> list[tuple]:
    fields = ("sequence", "stamp", "saved_at", "kind", "rollout", "cohort_ids")
    return [tuple(decision[field] for field in fields) for decision in check.read_resource("/decisions")["items"]]


def promote_model(check: PromiseCheck, name: str) -> str:
    digest = check.start_rollout(name, len(check.robots))
    check.promote_rollout(name, check.robots)
    return digest


def require_model(check: PromiseCheck, digest: str) -> None:
    require_condition(f"fleet on {digest}", lambda: check.count_robots(digest) == len(check.robots))


def upgrade_agents(robots: list[Robot], launcher: Path) -> None:
    for robot in robots:
        robot.launcher = launcher
        robot.restart_agent()


def upgrade_with_full_stop(check: PromiseCheck, launcher: Path) -> None:
    promoted_digest = promote_model(check, "promoted-before")
    active_digest = check.start_rollout("active", len(check.robots))
    expected_decisions = list_decisions(check)

    check.run_koru("cluster stop")
    check.launcher = launcher
    upgrade_agents(check.robots[2:], launcher)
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
    """The last node to be upgraded is only a gateway, whose level the leader learns from its heartbeats."""
    check.run_koru(f"node add gateway --roles gateway --host 127.0.0.1 --base-port {next(reserve_port_blocks())}")
    check.recover_cluster()
    level = check.read_resource("/cluster")["feature_level"]
    upgrade_agents(check.robots[4:], LAUNCHER)
    check.launcher = LAUNCHER
    for name in [*NODE_NAMES, "gateway"]:
        digest = check.start_rollout(f"during-{name}", len(check.robots))
        start_time = get_time()
        time.sleep(LEVEL_CHECK_SECONDS)
        if check.read_resource("/cluster")["feature_level"] != level:
            check.violations.append(f"the feature level rose before {name} was upgraded")
        check.signal_nodes([name], signal.SIGKILL)
        check.recover_cluster()
        check.violations += [
            f"{robot.name} left the candidate during the upgrade of {name}"
            for robot in check.robots
            if robot.switches[-1][0] > start_time
        ]
        roll_back_in_two_steps(check, f"during-{name}", digest)
    require_condition("next feature level", lambda: check.read_resource("/cluster")["feature_level"] == level + 1)
    roll_back_in_two_steps(check, "upgraded", promote_model(check, "upgraded"))


def roll_back_in_two_steps(check: PromiseCheck, name: str, digest: str) -> None:
    """The first order has a selector, and must be obeyed by an agent of the first release."""
    check.run_koru(f"rollout rollback {name} --site site-{check.robots[0].name} --wait")
    require_condition("rollback of one site", lambda: check.count_robots(digest) == len(check.robots) - 1)
    check.roll_back(name, digest)


def upgrade_without_full_stop(check: PromiseCheck) -> None:
    """The two old nodes save a rollback that the new one lacks. It must survive the rest of the upgrade."""
    promoted_digest = promote_model(check, "promoted-before")
    active_digest = check.start_rollout("active", len(check.robots))
    check.recover_cluster()
    check.launcher = LAUNCHER
    check.restart_node(NODE_NAMES[0])
    log = check.get_node_directory(NODE_NAMES[0]) / "server.log"
    require_condition("refusal", lambda: "Refusing a node of an incompatible release" in log.read_text())

    check.roll_back("active", active_digest)
    require_model(check, promoted_digest)
    expected_decisions = list_decisions(check)
    for name in NODE_NAMES[1:]:
        check.restart_node(name)
        time.sleep(MIXED_RELEASE_SECONDS)
    check.recover_cluster()

    if list_decisions(check) != expected_decisions:
        check.violations.append("P1: the upgrade without a full stop changed the saved decisions")
    promote_model(check, "promoted-after")
    check.check_robots([])


def upgrade_twice(check: PromiseCheck) -> None:
    upgrade_with_full_stop(check, Path(sys.argv[2]).resolve())
    upgrade_node_by_node(check)
    check.check_robots([])


def upgrade_directly(check: PromiseCheck) -> None:
    upgrade_with_full_stop(check, LAUNCHER)
    check.check_robots([])


if __name__ == "__main__":
    scripts = (upgrade_twice, upgrade_directly, upgrade_without_full_stop)
    sys.exit(max(run_check(Path(sys.argv[1]).resolve(), script) for script in scripts))
