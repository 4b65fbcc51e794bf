#!/usr/bin/env python3
"""Checks the promises of docs/reverts.md: rollbacks, recalls and suspensions while two of three nodes are down.

Usage: reverts.py [SEED]. It keeps its temporary directory after a failure.
"""

import itertools
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import checks
from cluster import NODE_NAMES
from harness import PromiseCheck, run_seeded_check
from robot import Robot
from timing import get_time, wait_until

COMMANDS = ["rollback", "cohort rollback", "recall", "suspend"]
# Each is in addition to the loss of the majority, and hits the surviving node unless it names an agent.
FAULTS = ["restart before order", "restart after order", "kill after order", "restart agents"]
SAVE_TIMEOUT_SECONDS = 60


class RevertRound:
    """One rollout, which `command` reverts without a majority."""

    def __init__(self, check: PromiseCheck, name: str, command: str, fault: str):
        self.check = check
        self.name = name
        self.command = command
        self.fault = fault
        self.promoted = random.random() < 0.5
        leader = check.recover_cluster()
        self.survivor = random.choice(NODE_NAMES)
        self.majority = [node for node in NODE_NAMES if node != self.survivor]
        # Under the restart rule, two restarted nodes cannot elect a leader while the third is down.
        paused = fault == "kill after order" or random.random() < 0.5
        self.majority_signal = signal.SIGSTOP if paused else signal.SIGKILL
        self.targets: list[Robot] = random.sample(check.robots, 2) if command == "cohort rollback" else check.robots
        self.description = (
            f"{name}: {command}, {fault}, promoted={self.promoted}, "
            f"{self.majority_signal.name} to {self.majority}, leader {leader}"
        )
        print(self.description, flush=True)
        self.digest = check.start_rollout(name, len(check.robots))

    def run_round(self) -> None:
        if self.promoted:
            self.check.promote_rollout(self.name, self.check.robots)
        self.check.signal_nodes(self.majority, self.majority_signal)
        order_time = self.deliver_order()
        if not wait_until(lambda: self.count_unreverted_robots() == 0, order_time + checks.REVERT_SECONDS - get_time()):
            self.add_violation(f"P4: {self.count_unreverted_robots()} robots did not revert without a majority")
        revert_time = get_time()
        self.restore_majority()
        self.check_switches(revert_time)
        self.check.roll_back(self.name, self.digest)

    def deliver_order(self) -> float:
        """Return the time from which every target can reach a gateway that has the order."""
        if self.fault == "restart before order":
            self.check.restart_node(self.survivor)
        if self.fault == "restart after order":
            # No robot reads the order before the restart, so it must come from the gateway's disk.
            for robot in self.targets:
                robot.kill_agent()
            self.send_order()
            self.check.restart_node(self.survivor)
            for robot in self.targets:
                robot.restart_agent()
        else:
            self.send_order()
        return get_time()

    def send_order(self) -> None:
        cohorts = ",".join(f"site-{robot.name}/a/pick" for robot in self.targets)
        arguments = {
            "rollback": f"rollout rollback {self.name}",
            "cohort rollback": f"rollout rollback {self.name} --cohort {cohorts}",
            "recall": f"model recall {self.name}",
            "suspend": f"rollout suspend {self.name}",
        }[self.command]
        if self.command == "suspend":
            self.check.run_koru(arguments)
        else:
            # A gateway without affected robots stores the order too, but that is no evidence of a revert.
            has_robots = self.fault != "restart after order"
            self.check.send_unsaved_revert(arguments, "reverting" if has_robots else "outcome_unknown")

    def restore_majority(self) -> None:
        """The order must be saved without another command, also if only the robots still have it."""
        if self.fault == "restart agents":
            time.sleep(checks.UNSYNCED_REPORT_SECONDS)
            self.check.signal_nodes([self.survivor], signal.SIGKILL)
            for robot in self.targets:
                robot.restart_agent()
            time.sleep(5)
        elif self.fault == "kill after order":
            self.check.signal_nodes([self.survivor], signal.SIGKILL)
        if self.majority_signal == signal.SIGSTOP:
            self.check.signal_nodes(self.majority, signal.SIGCONT)
        if self.fault != "kill after order":
            self.check.recover_cluster()
        if not wait_until(self.is_order_saved, SAVE_TIMEOUT_SECONDS):
            self.add_violation(f"P1: the majority did not save the order within {SAVE_TIMEOUT_SECONDS} s")
        self.check.recover_cluster()

    def is_order_saved(self) -> bool:
        decisions = self.check.client.send_request(f"/decisions?rollout={self.name}").body.get("items", [])
        return any(decision["kind"] in ("rollback", "cohort_rollback", "recall", "suspend") for decision in decisions)

    def check_switches(self, revert_time: float) -> None:
        for robot in self.check.robots:
            if robot in self.targets and checks.find_revert_time(robot, self.digest) > revert_time:
                self.add_violation(f"P2: {robot.name} ran the model after the order")
            if robot not in self.targets and robot.get_running_digest() != self.digest:
                self.add_violation(f"P2: {robot.name} left the model, but the order does not name its cohort")

    def count_unreverted_robots(self) -> int:
        return sum(robot.get_running_digest() == self.digest for robot in self.targets)

    def add_violation(self, message: str) -> None:
        self.check.add_violation(f"{message} ({self.description})")


def check_wait_and_retry(check: PromiseCheck) -> None:
    """`--wait` must outlast the loss of the majority, and its order must not affect a retry of the model."""
    leader = check.recover_cluster()
    digest = check.start_rollout("waited", len(check.robots))
    check.signal_nodes([node for node in NODE_NAMES if node != leader], signal.SIGKILL)
    with ThreadPoolExecutor(1) as executor:
        rollback = executor.submit(check.run_koru, "rollout rollback waited --wait --timeout-seconds 180")
        time.sleep(checks.REVERT_SECONDS)
        if robot_count := check.count_robots(digest):
            check.violations.append(f"P4: {robot_count} robots did not revert during rollback --wait")
        if rollback.done():
            check.violations.append("P1: rollback --wait returned without a majority")
        check.recover_cluster()
        if error := rollback.exception():
            check.violations.append(f"P4: rollback --wait failed: {error}")
    check.run_koru("rollout retry waited --name retried")
    if not wait_until(lambda: check.count_robots(digest) == len(check.robots), 60):
        check.violations.append("P2: the order of an earlier rollout keeps robots from its retry")
    check.roll_back("retried", digest)


def revert_without_majority(check: PromiseCheck) -> None:
    rounds = list(itertools.product(COMMANDS, FAULTS))
    for number, (command, fault) in enumerate(random.sample(rounds, len(rounds))):
        RevertRound(check, f"release-{number}", command, fault).run_round()
    check_wait_and_retry(check)
    check.check_robots([])


if __name__ == "__main__":
    run_seeded_check(revert_without_majority)
