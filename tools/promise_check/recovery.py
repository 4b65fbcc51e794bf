#!/usr/bin/env python3
"""Checks the promises of docs/backup.md: no model returns after the controllers lose the decision that withdrew it, and
a model whose promotion they lose keeps running and can still be rolled back.

Usage: recovery.py [SEED]. It keeps its temporary directory after a failure.
"""

import math
import random
import shutil
import time
from collections.abc import Callable

import checks
from cluster import NODE_NAMES
from harness import PromiseCheck, run_seeded_check
from timing import require_condition, wait_until

SETTLE_SECONDS = 10


def restore_backup(check: PromiseCheck) -> None:
    restored, *others = random.sample(NODE_NAMES, len(NODE_NAMES))
    check.stop_node(restored)
    check.run_koru(f"cluster restore koru.backup --node-directory {check.get_node_directory(restored)}")
    check.start_node(restored)
    for name in others:
        check.run_koru(f"node rejoin {name} --yes --retry-seconds 60")


def recover_from_old_log(check: PromiseCheck) -> None:
    """The survivor's log is as old as the backup, and the other controllers' logs are gone."""
    for name in NODE_NAMES:
        check.stop_node(name)
        shutil.rmtree(check.get_node_directory(name) / "data/controller")
    directory = check.get_node_directory(NODE_NAMES[0])
    (check.directory / "old-log").rename(directory / "data/controller")
    check.run_koru(f"cluster recover --node-directory {directory} --controller")


def rebuild_cluster(check: PromiseCheck) -> None:
    check.run_koru("cluster stop")
    shutil.rmtree(check.directory / ".koru/nodes")
    check.run_koru("cluster rebuild koru.backup")


def save_old_state(check: PromiseCheck) -> None:
    (check.directory / "koru.backup").unlink(missing_ok=True)
    shutil.rmtree(check.directory / "old-log", ignore_errors=True)
    check.run_koru("cluster backup koru.backup")
    check.stop_node(NODE_NAMES[0])
    shutil.copytree(check.get_node_directory(NODE_NAMES[0]) / "data/controller", check.directory / "old-log")
    check.recover_cluster()


def lose_rollback(check: PromiseCheck, name: str, promoted: bool, recover: Callable[[PromiseCheck], None]) -> None:
    """One robot is offline from before the rollback until after the recovery."""
    known_good_digest = check.robots[0].get_fallback_digest()
    digest = check.start_rollout(name, len(check.robots))
    if promoted:
        check.promote_rollout(name, check.robots)
    save_old_state(check)
    offline_robot = random.choice(check.robots)
    offline_robot.kill_agent()
    check.save_rollback(name, digest)
    require_condition("revert", lambda: check.count_robots(digest) == int(promoted))
    recover(check)
    check.recover_cluster(expected_warning="koru model baseline")
    offline_robot.restart_agent()
    if not wait_until(lambda: check.count_robots(digest) == 0, checks.REVERT_SECONDS):
        check.add_violation(f"P4: a robot that missed the lost rollback of {name} kept the model")
    if promoted:
        del check.rollback_times[digest]  # The offline robot exceeds the bound, as it may.
    time.sleep(SETTLE_SECONDS)
    if check.count_robots(known_good_digest) != len(check.robots):
        check.add_violation(f"P2: after the recovery of {name}, a robot does not run its known-good model")
    check.run_koru("model baseline good")


def lose_promotion(check: PromiseCheck, name: str, recover: Callable[[PromiseCheck], None]) -> None:
    known_good_digest = check.robots[0].get_fallback_digest()
    digest = check.start_rollout(name, len(check.robots))
    save_old_state(check)
    check.promote_rollout(name, check.robots)
    recover(check)
    check.recover_cluster(expected_warning="koru model baseline")
    time.sleep(SETTLE_SECONDS)
    if any(checks.find_revert_time(robot, digest) < math.inf for robot in check.robots):
        check.add_violation(f"P2: a robot left {name} after the loss of its promotion")
    check.run_koru(f"model baseline {name}")
    check.roll_back_and_wait(name, digest)
    if check.count_robots(known_good_digest) != len(check.robots):
        check.add_violation(f"P4: after the rollback of {name}, a robot does not run the previous model")


def lose_decisions(check: PromiseCheck) -> None:
    check.await_fleet()
    check.writes.stop()  # Every backup has the confirmed writes.
    rounds = [(promoted, recover) for promoted in (False, True) for recover in (restore_backup, recover_from_old_log)]
    for number, (promoted, recover) in enumerate(random.sample(rounds, len(rounds))):
        print(f"Fault: {recover.__name__}, promoted={promoted}", flush=True)
        lose_rollback(check, f"release-{number}", promoted, recover)
    lose_promotion(check, "restored", random.choice([restore_backup, recover_from_old_log]))
    check.check_robots([])


def lose_servers(check: PromiseCheck) -> None:
    """A rebuild erases the reports, so they are not checked."""
    check.await_fleet()
    check.writes.stop()
    lose_rollback(check, "rebuilt-rollback", True, rebuild_cluster)
    lose_promotion(check, "rebuilt-promotion", rebuild_cluster)
    check.check_rollbacks()


if __name__ == "__main__":
    run_seeded_check(lose_decisions, lose_servers)
