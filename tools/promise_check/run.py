#!/usr/bin/env python3
"""Checks P1 to P5 on real agent and server processes, without the simulator or its history checker.

Usage: run.py [SEED]. It takes about 8 minutes, and keeps its temporary directory after a failure.
"""

import random
import signal
import time

import checks
from cluster import NODE_NAMES
from harness import PromiseCheck, compute_digest, run_seeded_check
from timing import get_time, wait_until

FAULTS = ["kill leader", "pause leader", "kill follower", "pause follower", "restart all", "restart agent"]
KNOWN_GOOD_DIGEST = compute_digest("good")


def check_rollback_confirmation(check: PromiseCheck) -> None:
    """In the second round the first robot's agent never learns of the switch, as if it were still in progress."""
    check.robots[0].unannounced_digests.add(compute_digest("unannounced"))
    for name in ("announced", "unannounced"):
        leader = check.recover_cluster()
        digest = check.start_rollout(name, len(check.robots))
        check.signal_nodes([leader], signal.SIGKILL)
        check.roll_back_and_wait(name, digest)


def check_model_repair(check: PromiseCheck) -> None:
    """One agent must repair its known-good file after a restart, and two before they permit a candidate."""
    restarted, corrupt, missing = random.sample(check.robots, 3)
    for robot in (restarted, corrupt):
        robot.get_model_file(KNOWN_GOOD_DIGEST).write_text("goof")
    missing.get_model_file(KNOWN_GOOD_DIGEST).unlink()
    restarted.restart_agent()
    if not wait_until(lambda: restarted.has_intact_model(KNOWN_GOOD_DIGEST), 60):
        check.violations.append(f"P4: {restarted.name} did not repair its known-good model after a restart")
    check.roll_back("repair", check.start_rollout("repair", len(check.robots)))


def delay_reports(check: PromiseCheck, signal_number: int) -> tuple[float, float]:
    """Return an interval whose reports are late because of their age alone."""
    check.recover_cluster()
    check.await_fleet(f"outage-{signal_number:d}")
    check.signal_nodes(NODE_NAMES, signal_number)
    start_time = get_time()
    time.sleep(checks.LATE_SECONDS + 3)
    end_time = get_time() - checks.LATE_SECONDS
    if signal_number == signal.SIGSTOP:
        check.signal_nodes(NODE_NAMES, signal.SIGCONT)
    check.recover_cluster()
    return start_time, end_time


def roll_back_during_fault(check: PromiseCheck, name: str, fault: str, active_count: int) -> None:
    leader = check.recover_cluster()
    digest = check.start_rollout(name, active_count)
    with check.inject_fault(fault, leader):
        if fault == "restart all":
            check.recover_cluster()
        elif fault == "restart agent":
            random.choice(check.robots).restart_agent()
        check.roll_back(name, digest)


def lose_majority(check: PromiseCheck) -> tuple[float, float]:
    """Return an interval whose reports stayed in the spools until after a restart of their agents."""
    leader = check.recover_cluster()
    digest = check.start_rollout("lease", len(check.robots))
    revision = check.client.send_request("/rollouts/lease", timeout_seconds=30).body["revision"]
    check.signal_nodes([name for name in NODE_NAMES if name != leader], signal.SIGKILL)
    loss_time = get_time()
    advance = {"expected_revision": revision, "override": True, "reason": "promise check"}
    while get_time() < loss_time + checks.LEASE_SECONDS + 1:
        time.sleep(0.2)
        if check.client.send_request("/rollouts/lease/advance", advance).outcome == "ok":
            check.violations.append("P5: an advance succeeded without a majority")
    end_time = get_time()
    for robot in check.robots:
        check.violations += checks.check_lease(robot, digest, loss_time)
        robot.restart_agent()
    print(f"Last lease expiry: {check.find_last_revert_time(digest) - loss_time:.1f} s")
    check.recover_cluster()
    check.roll_back("lease", digest)
    # The surviving leader appends timely reports until it steps down, and they can be committed later.
    return loss_time + checks.LATE_SECONDS, end_time


def inject_faults(check: PromiseCheck) -> None:
    outage_intervals = [delay_reports(check, signal.SIGKILL), delay_reports(check, signal.SIGSTOP)]
    check_model_repair(check)
    check_rollback_confirmation(check)
    rounds = [(fault, active_count) for fault in FAULTS for active_count in (0, 1, len(check.robots))]
    for number, (fault, active_count) in enumerate(random.sample(rounds, len(rounds))):
        print(f"Fault: {fault}, once {active_count} robots run the candidate", flush=True)
        roll_back_during_fault(check, f"release-{number}", fault, active_count)
    check.check_robots([*outage_intervals, lose_majority(check)])
    check.check_replicas()


if __name__ == "__main__":
    run_seeded_check(inject_faults)
