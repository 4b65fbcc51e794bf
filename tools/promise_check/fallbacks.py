#!/usr/bin/env python3
"""Compares the robots with a reference model of their cohorts' histories, during random promotions and reverts.

Robots miss decisions while their agents are down, and move between cohorts. Reverts come in series, with and without a
majority. `rollback --wait` may succeed only if no robot runs the model, whether it is online or not.

Usage: fallbacks.py [SEED]. It keeps its temporary directory after a failure.
"""

import random
import subprocess
from collections.abc import Callable

import checks
from harness import PromiseCheck, compute_digest, run_seeded_check
from robot import Robot
from timing import require_condition, wait_until

# The first robot of each site stays there, so that no cohort becomes empty and copies another's history.
SITES = [f"site-{number}" for number in range(3)]
FLEET = {f"robot-{number}": (SITES[number % len(SITES)], "pick") for number in range(8)}
STEP_COUNT = 50
# Limits from docs/controller.md.
MAX_HISTORY_LENGTH = 8
STORED_FALLBACK_COUNT = 2
WAIT_TIMEOUT_EXIT_CODE = 9


class FallbackCheck:
    def __init__(self, check: PromiseCheck):
        self.check = check
        # The model names of each site, the known-good one last.
        self.histories = {site: ["good"] for site in SITES}
        self.sites = {robot: FLEET[robot.name][0] for robot in check.robots}
        self.online_robots = list(check.robots)
        self.model_count = 0

    def promote_model(self) -> None:
        sites = [site for site in SITES if len(self.histories[site]) < MAX_HISTORY_LENGTH and random.random() < 0.8]
        if sites:
            self.model_count += 1
            name = f"release-{self.model_count}"
            print(f"Promote {name} at {sites}", flush=True)
            self.check.start_rollout(name, 0, selector={"sites": sites})
            self.check.promote_rollout(name, [])
            for site in sites:
                self.histories[site].append(name)

    def stop_agent(self) -> None:
        if len(self.online_robots) > len(FLEET) // 2:
            robot = self.online_robots.pop(random.randrange(len(self.online_robots)))
            print(f"Stop {robot.name}", flush=True)
            robot.kill_agent()

    def start_agents(self) -> None:
        """A robot stops if all of its stored models were revoked meanwhile, until it has downloaded another."""
        for robot in [robot for robot in self.check.robots if robot not in self.online_robots]:
            print(f"Start {robot.name}", flush=True)
            may_stop = not any(map(robot.has_intact_model, self.list_digests(robot)))
            self.online_robots.append(robot)
            robot.restart_agent()
            self.check_models([robot])
            robot.errors = [error for error in robot.errors if not (may_stop and error["type"] == "safe_stop")]

    def move_robot(self) -> None:
        if robots := [robot for robot in self.online_robots if self.check.robots.index(robot) >= len(SITES)]:
            robot = random.choice(robots)
            self.sites[robot] = random.choice(SITES)
            print(f"Move {robot.name} to {self.sites[robot]}", flush=True)
            self.check.import_fleet({robot.name: (self.sites[robot], "pick")}, "--confirm")

    def revert_with_majority(self) -> None:
        if name := self.revert_model(self.check.run_koru):
            self.check_confirmation(name)

    def revert_without_majority(self) -> None:
        print("Lose the majority", flush=True)
        with self.check.inject_fault(
            random.choice(["pause followers", "kill followers"]), self.check.recover_cluster()
        ):
            for _ in range(STORED_FALLBACK_COUNT):
                self.revert_model(self.check.send_unsaved_revert)
                self.check_models(self.online_robots)
        self.check.recover_cluster()

    def revert_model(self, run_command: Callable[[str], object]) -> str | None:
        """Return the name of the rollout, if all of it was rolled back."""
        site = random.choice(SITES)
        if not (names := self.histories[site][1:]):
            return None
        name = random.choice([names[-1], names[-1], *names[-3:]])
        cohort_command = f"rollout rollback {name} --cohort {site}/a/pick"
        command = random.choice([cohort_command, f"rollout rollback {name}", f"model recall {name} --confirm"])
        print(f"Run {command}", flush=True)
        run_command(command)
        for reverted_site in [site] if command == cohort_command else SITES:
            self.histories[reverted_site] = [other for other in self.histories[reverted_site] if other != name]
        return None if command == cohort_command else name

    def check_confirmation(self, name: str) -> None:
        try:
            self.check.run_koru(f"rollout rollback {name} --wait --timeout-seconds 10")
            if robot_count := self.check.count_robots(compute_digest(name)):
                self.check.add_violation(f"P4: rollback --wait returned while {robot_count} robots ran {name}")
        except subprocess.CalledProcessError as error:
            if error.returncode != WAIT_TIMEOUT_EXIT_CODE or len(self.online_robots) == len(FLEET):
                self.check.add_violation(f"P4: rollback --wait of {name} exited with code {error.returncode}")

    def check_models(self, robots: list[Robot]) -> None:
        def list_divergent_robots() -> list[Robot]:
            return [robot for robot in robots if robot.get_running_digest() != self.list_digests(robot)[0]]

        wait_until(lambda: not list_divergent_robots(), checks.REVERT_SECONDS)
        for robot in list_divergent_robots():
            self.check.add_violation(
                f"P4: {robot.name} runs {robot.get_running_digest()}, expected {self.histories[self.sites[robot]][-1]}"
            )

    def has_fallbacks(self, robot: Robot) -> bool:
        return all(map(robot.has_intact_model, self.list_digests(robot)[: 1 + STORED_FALLBACK_COUNT]))

    def list_digests(self, robot: Robot) -> list[str]:
        """Return the known-good model of the robot's cohort, and then its fallbacks."""
        return [compute_digest(name) for name in reversed(self.histories[self.sites[robot]])]


def change_histories(check: PromiseCheck) -> None:
    fallback_check = FallbackCheck(check)
    weights = {
        fallback_check.promote_model: 8,
        fallback_check.stop_agent: 4,
        fallback_check.start_agents: 2,
        fallback_check.move_robot: 2,
        fallback_check.revert_with_majority: 2,
        fallback_check.revert_without_majority: 2,
    }
    check.await_fleet()
    for step in [*random.choices(list(weights), list(weights.values()), k=STEP_COUNT), fallback_check.start_agents]:
        step()
        fallback_check.check_models(fallback_check.online_robots)
        require_condition("fallbacks", lambda: all(map(fallback_check.has_fallbacks, fallback_check.online_robots)))
    check.check_robots([])


if __name__ == "__main__":
    run_seeded_check(change_histories, fleet=FLEET)
