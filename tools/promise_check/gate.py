#!/usr/bin/env python3
"""Checks the gate's own decisions during faults: it keeps a good model, and reverts a grossly bad one within 30 s.

Usage: gate.py [SEED]. It keeps its temporary directory after a failure.
"""

import random
import time

import checks
from harness import PromiseCheck, run_seeded_check
from robot import create_periodic_events
from timing import get_time, require_condition, wait_until

FLEET = {f"robot-{site}-{task}": (f"site-{site}", task) for site in range(9) for task in ("pick", "pack")}
FAULTS = ["kill leader", "pause leader", "kill follower", "pause follower"]
# The other metrics of these robots encode the report's index.
SPEC = {"shadow": False, "metrics": ["takeover"], "stages": [{"percent": 50}, {"percent": 100}]}
# Per report. These are about 5 takeovers per robot-hour and 2 per robot-second.
GOOD_TAKEOVER_PROBABILITY = 0.00003
BAD_TAKEOVER_PROBABILITY = 0.04
PROMOTION_TIMEOUT_SECONDS = 600
# The gross harm rule compares a promoted model with its own last minutes.
BASELINE_SECONDS = 60
# Exceeds the gate's debounce, so that the takeovers of one round do not hide those of the next.
ROUND_PAUSE_SECONDS = 35


def start_canaries(check: PromiseCheck, name: str, **spec_fields) -> str:
    digest = check.start_rollout(name, 0, **(SPEC | spec_fields))
    canary_count = len(check.read_resource(f"/decisions?rollout={name}")["items"][0]["cohort_ids"])
    require_condition("activation", lambda: check.count_robots(digest) == canary_count)
    return digest


class GateCheck:
    def __init__(self, check: PromiseCheck, good_probability: float = GOOD_TAKEOVER_PROBABILITY):
        self.check = check
        self.good_probability = good_probability
        self.bad_digests: set[str | None] = set()
        self.event_random = random.Random(random.random())
        for robot in check.robots:
            robot.create_events = self.create_events

    def create_events(self, report_index: int, running_digest: str | None) -> dict[str, int]:
        probability = BAD_TAKEOVER_PROBABILITY if running_digest in self.bad_digests else self.good_probability
        takeover_count = int(self.event_random.random() < probability)
        return create_periodic_events(report_index, running_digest) | {"takeover_count": takeover_count}

    def run_good_model(self, name: str, **spec_fields) -> str:
        """A restart of all nodes makes every robot silent, and then replay its reports."""
        digest = start_canaries(self.check, name, **spec_fields)
        for fault in random.sample([*FAULTS, "kill all"], 3):
            print(f"Good model: {fault}", flush=True)
            with self.check.inject_fault(fault, self.check.recover_cluster()):
                time.sleep(random.uniform(1, 15))
        self.check.recover_cluster()
        return digest

    def await_promotion(self, name: str) -> str:
        stages = [{"percent": 50, "min_soak_seconds": 60}, {"percent": 100, "min_soak_seconds": 10}]
        digest = self.run_good_model(name, stages=stages)
        wait_until(lambda: self.read_state(name) != "running", PROMOTION_TIMEOUT_SECONDS)
        if (state := self.read_state(name)) != "promoted":
            self.check.add_violation(f"gate: the good model {name} is {state}, expected promoted")
        time.sleep(BASELINE_SECONDS)
        return digest

    def promote_good_model(self, name: str) -> str:
        digest = self.run_good_model(name)
        time.sleep(ROUND_PAUSE_SECONDS)
        for decision in self.check.read_resource(f"/decisions?rollout={name}")["items"]:
            if "rollback" in decision["kind"]:
                self.check.add_violation(f"gate: a good model was rolled back: {decision['reason']}")
        # The gate needs hours of this fleet's takeovers to pass a stage.
        self.check.run_koru(f"rollout advance {name} --override --reason check")
        self.check.promote_rollout(name, self.check.robots)
        time.sleep(BASELINE_SECONDS)
        return digest

    def revert_bad_canaries(self, name: str, fault: str) -> None:
        digest = start_canaries(self.check, name)
        canaries = [robot for robot in self.check.robots if robot.get_running_digest() == digest]
        self.revert_bad_model(name, digest, fault)
        for robot in self.check.robots:
            if robot not in canaries and checks.find_revert_time(robot, digest):
                self.check.add_violation(f"P2: the control {robot.name} ran {name}")

    def revert_bad_model(self, name: str, digest: str, fault: str) -> None:
        time.sleep(ROUND_PAUSE_SECONDS)
        leader = self.check.recover_cluster()
        onset_time = get_time()
        self.bad_digests.add(digest)
        time.sleep(random.uniform(0, 0.5))
        with self.check.inject_fault(fault, leader):
            if not wait_until(lambda: self.check.count_robots(digest) == 0, checks.REVERT_SECONDS):
                self.check.add_violation(f"gate: robots ran {name} 30 s after the onset of harm ({fault})")
            if not wait_until(lambda: self.read_state(name) == "rolled_back", checks.REVERT_SECONDS):
                self.check.add_violation(f"gate: {name} is {self.read_state(name)}, expected rolled_back ({fault})")
            self.check.roll_back(name, digest)
        print(f"{name}, {fault}: last revert after {self.check.find_last_revert_time(digest) - onset_time:.1f} s")
        self.check.recover_cluster()

    def read_state(self, name: str) -> str:
        return self.check.read_resource(f"/rollouts/{name}")["state"]


def check_gate(check: PromiseCheck) -> None:
    gate_check = GateCheck(check)
    check.await_fleet()
    promoted_digest = gate_check.promote_good_model("promoted")
    gate_check.revert_bad_model("promoted", promoted_digest, random.choice(FAULTS))
    for number, fault in enumerate(random.sample(FAULTS, len(FAULTS))):
        gate_check.revert_bad_canaries(f"release-{number}", fault)
    check.check_robots([])


if __name__ == "__main__":
    run_seeded_check(check_gate, fleet=FLEET)
