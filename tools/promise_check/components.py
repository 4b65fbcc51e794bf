#!/usr/bin/env python3
"""Checks P1 to P5 for each of three components, and holds, requirements, direct evidence and a key rotation.

The cluster has three regions, and the robots use the Python client.

Usage: components.py [SEED [SCENARIO...]]. It keeps its temporary directory after a failure.
"""

import random
import signal
import subprocess
import sys
import time

import checks
from cluster import LAUNCHER
from component_checks import Expectation
from component_robot import COMPONENTS, ComponentRobot
from harness import run_check
from region_cluster import INGEST_NODES, REGIONS, RegionCheck, list_region_nodes
from timing import get_time, require_condition

FLEET = {f"robot-{number}": (f"site-{number}", "pick") for number in range(4)}
# Longer than the 5 s after which a controller treats a partition as unavailable.
SETTLE_SECONDS = 8
UNCONFIRMED_EXIT_CODE = 12


def start_candidates(check: RegionCheck, suffix: str, **spec_fields) -> list[str]:
    """Return one running candidate of each component, in random order."""
    models = [f"{component}-{suffix}" for component in random.sample(COMPONENTS, len(COMPONENTS))]
    for model in models:
        check.start_candidate(model, **spec_fields)
    check.await_models(*models)
    return models


def lose_regions(check: RegionCheck) -> None:
    """Each rollback must leave the other components alone, also an unsaved one without two regions."""
    models = start_candidates(check, "regions")
    for action in random.sample(["pause", "erase"], 2):
        model = models.pop()
        with check.expect_models(check.robots, "components", *models):
            with check.fail_nodes(action, list_region_nodes(check.recover_cluster())):
                check.roll_back_model(model)
    check.start_candidate(bystander := f"{check.components[model]}-bystander")
    check.await_models(bystander)
    lost_nodes = [node for region in random.sample(REGIONS, 2) for node in list_region_nodes(region)]
    with check.expect_models(check.robots, "components", bystander), check.fail_nodes("kill", lost_nodes):
        check.send_unsaved_revert(f"rollout rollback {models[0]}")
        check.expect_revert(check.robots, "unsaved order", models[0], get_time())
    require_condition("saved order", lambda: has_rollback(check, models[0]))
    check.roll_back_model(bystander)


def has_rollback(check: RegionCheck, model: str) -> bool:
    decisions = check.read_resource(f"/decisions?rollout={model}")["items"]
    return any(decision["kind"] in ("rollback", "cohort_rollback") for decision in decisions)


def lose_ingest_nodes(check: RegionCheck) -> None:
    """Events before, during and after an outage count once each. The fourth rolls back, without any ingest node."""
    model = f"{random.choice(COMPONENTS)}-evidence"
    critical_events = [{"metric": "safety_stop", "count": 4}]
    spec = {"shadow": False, "metrics": ["takeover"], "stages": [{"percent": 50}, {"percent": 100}]}
    check.start_candidate(model, critical_events=critical_events, **spec)
    canary_count = len(check.read_resource(f"/decisions?rollout={model}")["items"][0]["cohort_ids"])
    require_condition("activation", lambda: sum(robot.is_running(model) for robot in check.robots) == canary_count)
    canaries = [robot for robot in check.robots if robot.is_running(model)]
    first_action, second_action = random.sample(["pause", "kill"], 2)

    def report_safety_stop(robots: list[ComponentRobot]) -> None:
        random.choice(robots).pending_safety_stops.put(1)
        time.sleep(SETTLE_SECONDS)

    time.sleep(SETTLE_SECONDS)
    with check.expect_models(canaries, "evidence", model):
        report_safety_stop(canaries)
        with check.fail_nodes(first_action, INGEST_NODES):
            report_safety_stop(canaries)
            report_safety_stop([robot for robot in check.robots if robot not in canaries])
        report_safety_stop(canaries)
    with check.fail_nodes(second_action, INGEST_NODES + [check.recover_cluster()]):
        with check.expect_models(canaries, "evidence", model):
            time.sleep(SETTLE_SECONDS)
        random.choice(canaries).pending_safety_stops.put(1)
        check.expect_revert(canaries, "evidence", model, get_time())
    check.roll_back_model(model)


def promote_requirement(check: RegionCheck, version: int) -> tuple[str, str]:
    """Return a promoted model, and a promoted one that requires it."""
    required, dependent = f"perception-{version}", f"grasping-{version}"
    check.incompatible_pairs.append((dependent, "perception-1"))
    for model, options in ((required, f"--model-version {version}"), (dependent, f"--requires perception>={version}")):
        check.start_candidate(model, options)
        check.await_models(model)
        check.run_koru(f"rollout advance {model} --override --reason check --retry-seconds 60")
    time.sleep(SETTLE_SECONDS)
    return required, dependent


def recall_without_majority(check: RegionCheck) -> None:
    """Only the agents can take the dependent off, and they restart without any server before the recall is saved."""
    required, dependent = promote_requirement(check, 3)
    survivor, *lost_regions = random.sample(REGIONS, len(REGIONS))
    with check.fail_nodes("kill", [node for region in lost_regions for node in list_region_nodes(region)]):
        with check.expect_models(check.robots, "components", "good"):
            check.send_unsaved_revert(f"model recall {required}")
            for model in (required, dependent):
                check.expect_revert(check.robots, "unsaved recall", model, get_time())
        time.sleep(checks.UNSYNCED_REPORT_SECONDS)
        check.signal_nodes(list_region_nodes(survivor), signal.SIGKILL)
        for robot in check.robots:
            robot.restart_agent()
        check.await_models("perception-1", "grasping-1")
        time.sleep(SETTLE_SECONDS)
    require_condition("saved recall", lambda: has_rollback(check, dependent))


def guard_offline_robot(check: RegionCheck) -> None:
    """A guard holds one robot off one component's candidate, until its release during the loss of a region."""
    guarded, other = (f"{component}-guard" for component in random.sample(COMPONENTS, 2))
    check.start_candidate(guarded, local_guards=[{"metric": "safety_stop", "count": 1, "window_seconds": 600}])
    check.start_candidate(other)
    check.await_models(guarded, other)
    robot, *others = random.sample(check.robots, len(check.robots))
    time.sleep(SETTLE_SECONDS)
    with check.expect_models(check.robots, "components", other), check.expect_models(others, "guard", guarded):
        robot.uplink.is_up = False
        robot.pending_safety_stops.put(1)
        hold = check.expect_revert([robot], "guard", guarded, get_time())
        release_hold(check, robot, [hold], "erase")
    check.roll_back_model(guarded)
    check.roll_back_model(other)


def release_hold(check: RegionCheck, robot: ComponentRobot, holds: list[Expectation], action: str) -> None:
    """The offline `robot` reconnects while `action` hits the leader's region."""
    with check.fail_nodes(action, list_region_nodes(check.recover_cluster())):
        robot.uplink.is_up = True
        require_condition("reported hold", lambda: check.read_resource("/holds")["robot_count"] == 1)
        time.sleep(SETTLE_SECONDS)
        for hold in holds:
            hold.end_time = get_time()
        check.run_koru(f"robot release {robot.name} --reason check --retry-seconds 60")
        check.await_models(*(hold.model for hold in holds))


def hold_offline_robot(check: RegionCheck) -> None:
    """A hold of a promoted model takes its dependent along, survives a restart, and ends with its release."""
    required, dependent = promote_requirement(check, 2)
    robot, *others = random.sample(check.robots, len(check.robots))
    with check.expect_models(others, "hold", required, dependent, "good"):
        robot.uplink.is_up = False
        check.run_koru(f"agent revert --directory {robot.name} --component perception --reason check")
        holds = [check.expect_revert([robot], "hold", model, get_time()) for model in (required, dependent)]
        robot.restart_agent()
        time.sleep(SETTLE_SECONDS)
        release_hold(check, robot, holds, "kill")
    with check.expect_models(check.robots, "components", "good"):
        with check.fail_nodes("pause", list_region_nodes(check.recover_cluster())):
            check.roll_back_model(required)
            check.expect_revert(check.robots, "requirement", dependent, check.saved_times[required])
            check.await_models("perception-1", "grasping-1")


def try_trust_command(check: RegionCheck, command: str) -> bool:
    """Return False if the change is saved but a node has not confirmed it, which a repetition completes."""
    try:
        check.run_koru(f"trust {command} --retry-seconds 60")
        return True
    except subprocess.CalledProcessError as error:
        if error.returncode != UNCONFIRMED_EXIT_CODE:
            raise
        print(error.output, flush=True)
        return False


def rotate_keys(check: RegionCheck) -> None:
    """One robot is offline throughout, so each of its leases ends. It then follows without a new enrollment."""
    models = start_candidates(check, "rotation")
    robot, *others = random.sample(check.robots, len(check.robots))
    robot.uplink.is_up = False
    cut_time = get_time()
    with check.expect_models(others, "rotation", *models[1:]):
        require_condition("rotation", lambda: try_trust_command(check, "rotate"))
        check.roll_back_model(models[0], others)
        for model in models:
            lease = check.expect_revert([robot], "P5", model, cut_time, checks.LEASE_SECONDS)
            if model != models[0]:
                lease.end_time = cut_time + checks.LEASE_SECONDS
        time.sleep(max(0, cut_time + checks.LEASE_SECONDS - get_time()))
        require_condition("retirement", lambda: try_trust_command(check, "retire"))
        robot.uplink.is_up = True
        check.await_models(*models[1:])
    with check.fail_nodes("kill", list_region_nodes(check.recover_cluster())):
        for model in models[1:]:
            check.roll_back_model(model)
    check.start_candidate("grasping-rotated")
    check.await_models("grasping-rotated")
    check.roll_back_model("grasping-rotated")


SCENARIOS = {
    script.__name__: script
    for script in (
        lose_regions,
        lose_ingest_nodes,
        recall_without_majority,
        guard_offline_robot,
        hold_offline_robot,
        rotate_keys,
    )
}


def run_scenarios(check: RegionCheck) -> None:
    check.register_component_model("perception-1", "--known-good --model-version 1")
    check.register_component_model("grasping-1", "--known-good")
    check.await_models("good", "perception-1", "grasping-1")
    try:
        for name in sys.argv[2:] or random.sample(list(SCENARIOS), len(SCENARIOS)):
            print(f"Scenario: {name}", flush=True)
            SCENARIOS[name](check)
    finally:
        check.check_models()
    check.check_exports()


if __name__ == "__main__":
    random.seed(sys.argv[1] if len(sys.argv) > 1 else "1")
    sys.exit(run_check(LAUNCHER, run_scenarios, FLEET, check_type=RegionCheck))
