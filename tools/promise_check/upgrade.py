#!/usr/bin/env python3
"""Checks the promises across upgrades, while robots report and an operator writes.

A cluster of the previous release upgrades node by node to this tree, with agents of both. Clusters of each older
release take three paths: a full stop during a rollout; a full stop to the previous release, and then node by node; and
node by node against the instructions, which may stall but must lose nothing. On every path, agents of the previous
release take part in the last rollout.

Usage: upgrade.py LAUNCHER_OF_1197fe1 LAUNCHER_OF_7ed38c35 LAUNCHER_OF_THE_PREVIOUS_RELEASE
"""

import signal
import sys
import time
from functools import partial
from pathlib import Path

from checks import REVERT_SECONDS, find_revert_time
from cluster import LAUNCHER, NODE_NAMES, reserve_port_blocks
from harness import PromiseCheck, run_check
from robot import Robot
from timing import get_time, require_condition

EXPECTED_FEATURE_LEVEL = 7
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


def upgrade_with_full_stop(check: PromiseCheck, launcher: Path, previous_launcher: Path) -> None:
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
    # The upgrade steps leave old agents until the next rollout, so they must obey the rollback of the active one.
    check.roll_back_and_wait("active", active_digest)
    require_model(check, promoted_digest)
    upgrade_agents(check.robots[:2], previous_launcher)
    require_model(check, promoted_digest)

    next_digest = promote_model(check, "promoted-after")
    check.roll_back("promoted-after", next_digest)
    require_model(check, promoted_digest)


def start_site_rollout(check: PromiseCheck, name: str, robots: list[Robot]) -> str:
    return check.start_rollout(name, len(robots), selector={"sites": [f"site-{robot.name}" for robot in robots]})


def check_no_switch(check: PromiseCheck, robots: list[Robot], start_time: float, period: str) -> None:
    check.violations += [
        f"{robot.name} left the candidate during {period}" for robot in robots if robot.switches[-1][0] > start_time
    ]


def upgrade_node_by_node(check: PromiseCheck) -> None:
    """The last node to be upgraded is only a gateway, whose level the leader learns from its heartbeats.

    One rollout spans the upgrade, and another is started and rolled back around each node's restart. Each has agents
    of both releases.
    """
    check.run_koru(f"node add gateway --roles gateway --host 127.0.0.1 --base-port {next(reserve_port_blocks())}")
    check.recover_cluster()
    level = check.read_resource("/cluster")["feature_level"]
    upgrade_agents(check.robots[4:], LAUNCHER)
    check.launcher = LAUNCHER
    restart_robots, spanning_robots = check.robots[::2], check.robots[1::2]
    spanning_digest = start_site_rollout(check, "spanning", spanning_robots)
    upgrade_start_time = get_time()
    for name in [*NODE_NAMES, "gateway"]:
        digest = start_site_rollout(check, f"during-{name}", restart_robots)
        start_time = get_time()
        time.sleep(LEVEL_CHECK_SECONDS)
        if check.read_resource("/cluster")["feature_level"] != level:
            check.violations.append(f"the feature level rose before {name} was upgraded")
        check.signal_nodes([name], signal.SIGKILL)
        check.recover_cluster()
        check_no_switch(check, restart_robots, start_time, f"the upgrade of {name}")
        roll_back_in_two_steps(check, f"during-{name}", digest, restart_robots)
    require_condition(
        "latest feature level", lambda: check.read_resource("/cluster")["feature_level"] == EXPECTED_FEATURE_LEVEL
    )
    check_no_switch(check, spanning_robots, upgrade_start_time, "the rolling upgrade")
    roll_back_in_two_steps(check, "spanning", spanning_digest, spanning_robots)
    roll_back_in_two_steps(check, "upgraded", promote_model(check, "upgraded"), check.robots)


def roll_back_in_two_steps(check: PromiseCheck, name: str, digest: str, robots: list[Robot]) -> None:
    """The first order has a selector, and must be obeyed by an agent of the previous release."""
    start_time = get_time()
    check.run_koru(f"rollout rollback {name} --site site-{robots[0].name} --wait")
    require_condition("rollback of one site", lambda: check.count_robots(digest) == len(robots) - 1)
    if find_revert_time(robots[0], digest) > start_time + REVERT_SECONDS:
        check.add_violation(f"P4: {robots[0].name} ran {name} over {REVERT_SECONDS} s after the rollback of its site")
    check.roll_back(name, digest)


def upgrade_beside_refused_nodes(check: PromiseCheck, previous_launcher: Path) -> None:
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
    upgrade_agents(check.robots, previous_launcher)
    promote_model(check, "promoted-after")
    check.check_robots([])


def upgrade_beside_halting_nodes(check: PromiseCheck, previous_launcher: Path) -> None:
    """The old nodes halt at the first entry of a new leader."""
    promoted_digest = promote_model(check, "promoted-before")
    active_digest = check.start_rollout("active", len(check.robots))
    expected_decisions = list_decisions(check)
    check.launcher = LAUNCHER
    for name in NODE_NAMES:
        check.restart_node(name)
        time.sleep(MIXED_RELEASE_SECONDS)
    check.recover_cluster()

    if list_decisions(check)[: len(expected_decisions)] != expected_decisions:
        check.violations.append("P1: the upgrade without a full stop changed the saved decisions")
    upgrade_agents(check.robots, previous_launcher)
    require_model(check, active_digest)
    check.roll_back("active", active_digest)
    require_model(check, promoted_digest)
    check.check_robots([])


def upgrade_from_previous_release(check: PromiseCheck) -> None:
    promote_model(check, "promoted-before")
    upgrade_node_by_node(check)
    check.check_robots([])


def upgrade_twice(check: PromiseCheck, previous_launcher: Path) -> None:
    upgrade_with_full_stop(check, previous_launcher, previous_launcher)
    upgrade_node_by_node(check)
    check.check_robots([])


def upgrade_directly(check: PromiseCheck, previous_launcher: Path) -> None:
    upgrade_with_full_stop(check, LAUNCHER, previous_launcher)
    check.check_robots([])


if __name__ == "__main__":
    first_launcher, second_launcher, previous_launcher = (Path(argument).resolve() for argument in sys.argv[1:])
    older_runs = [
        (second_launcher, upgrade_directly),
        (second_launcher, upgrade_twice),
        (second_launcher, upgrade_beside_halting_nodes),
        (first_launcher, upgrade_directly),
        (first_launcher, upgrade_twice),
        (first_launcher, upgrade_beside_refused_nodes),
    ]
    runs = [(previous_launcher, upgrade_from_previous_release)]
    runs += [(launcher, partial(script, previous_launcher=previous_launcher)) for launcher, script in older_runs]
    sys.exit(max(run_check(launcher, script) for launcher, script in runs))
