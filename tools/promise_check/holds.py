#!/usr/bin/env python3
"""Checks the default local guards behind a cut uplink. It takes up to an hour, because the probes run in real time.

A promoted model makes the robots of one site collide. At another site, the outage itself does so for a while.

Usage: holds.py [SEED]. It keeps its temporary directory after a failure.
"""

import os
import random
import time

from harness import PromiseCheck, compute_digest, run_seeded_check
from robot import Robot
from timing import get_time, require_condition, wait_until
from uplink import Uplink

MODEL = "release"
SITES = ["harmed", "disturbed", "healthy"]
FLEET = {f"{site}-{number}": (site, ("pick", "pack")[number % 2]) for site in SITES for number in range(6)}
# About one a second.
COLLISION_PROBABILITY = 0.02
HOLD_SECONDS = 30
PROBE_SECONDS = 3600


def list_decisions(check: PromiseCheck, kind: str, site: str) -> list[dict]:
    decisions = check.read_resource(f"/decisions?rollout={MODEL}")["items"]
    return [entry for entry in decisions if entry["kind"] == kind and site in " ".join(entry["cohorts"])]


def create_healthy_events(report_index: int, running_digest: str | None) -> dict[str, int]:
    return {"collision_count": 0}


def start_collisions(robots: list[Robot], digest: str | None) -> None:
    """Make `robots` collide on the model `digest`, or on every model."""

    def create_events(report_index: int, running_digest: str | None) -> dict:
        collides = digest in (None, running_digest) and random.random() < COLLISION_PROBABILITY
        return {"collision_count": int(collides)}

    for robot in robots:
        robot.create_events = create_events


def await_event(check: PromiseCheck, name: str, condition, timeout_seconds: float, start_time: float) -> None:
    if wait_until(condition, start_time + timeout_seconds - get_time()):
        print(f"{name} after {get_time() - start_time:.1f} s", flush=True)
    else:
        check.add_violation(f"not within {timeout_seconds} s: {name}")


def check_holds(check: PromiseCheck) -> None:
    uplink = Uplink()
    digest = compute_digest(MODEL)
    harmed, disturbed = ([robot for robot in check.robots if robot.name.startswith(site)] for site in SITES[:2])
    offline = harmed + disturbed
    for robot in offline:
        robot.environment = os.environ | uplink.get_environment()
        robot.restart_agent()
    check.run_koru("metric define collision_count --kind incidents")
    critical_events = [{"metric": "collision_count", "count": 2}]
    check.start_rollout(MODEL, len(FLEET), shadow=False, critical_events=critical_events)
    check.promote_rollout(MODEL, check.robots)
    time.sleep(90)

    def count_exposed(robots: list[Robot]) -> int:
        return sum(robot.get_running_digest() == digest for robot in robots)

    require_condition("fleet on the promoted model", lambda: count_exposed(check.robots) == len(FLEET))
    uplink.is_up = False
    time.sleep(15)
    start_collisions(harmed, digest)
    start_collisions(disturbed, None)
    await_event(check, "Every offline robot is held", lambda: count_exposed(offline) == 0, HOLD_SECONDS, get_time())
    for robot in disturbed:
        robot.create_events = create_healthy_events
    time.sleep(2)
    reboot_time = get_time()
    for robot in offline:
        robot.restart_agent()
    time.sleep(60)
    if any(at > reboot_time and running == digest for robot in offline for at, running in robot.switches):
        check.add_violation("a held robot has run the model after its restart")

    uplink.is_up = True
    start_time = get_time()
    for site in SITES[:2]:
        await_event(check, f"The page of {site}", lambda: list_decisions(check, "page", site), 60, start_time)
    require_condition("holds", lambda: check.read_resource("/holds")["robot_count"] == len(offline))
    print(check.run_koru("robot holds"), check.run_koru(f"rollout status {MODEL}"), flush=True)
    await_event(
        check, "The rollback", lambda: list_decisions(check, "cohort_rollback", "harmed"), PROBE_SECONDS, start_time
    )
    await_event(
        check, "The clear", lambda: list_decisions(check, "probe_clear", "disturbed"), PROBE_SECONDS, start_time
    )
    await_event(check, "The return", lambda: count_exposed(disturbed) == len(disturbed), HOLD_SECONDS, get_time())
    if list_decisions(check, "cohort_rollback", "disturbed") or count_exposed(harmed):
        check.add_violation("a probe has reached the wrong verdict")
    collision_count = sum(events.get("collision_count", 0) for robot in harmed for events in robot.report_events)
    print(f"Collisions at the harmed site: {collision_count}\n{check.run_koru(f'rollout history {MODEL}')}")


if __name__ == "__main__":
    run_seeded_check(check_holds, fleet=FLEET, create_events=create_healthy_events)
