#!/usr/bin/env python3
"""Checks P1 and P3 while disks are emptied, corrupted or replaced by old copies, robots move, and partitions split.

Usage: storage.py [SEED]. It keeps its temporary directory after a failure.
"""

import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import NODE_NAMES
from harness import SMALL_FLEET, PromiseCheck, run_seeded_check
from timing import require_condition

SITES = [site for site, _ in SMALL_FLEET.values()]


def empty_disk(check: PromiseCheck, node: str) -> None:
    check.stop_node(node)
    shutil.rmtree(check.get_node_directory(node) / "data")


def corrupt_disk(check: PromiseCheck, node: str) -> None:
    check.stop_node(node)
    for file in sorted(check.get_node_directory(node).glob("data/**/*")):
        if file.is_file() and file.stat().st_size and random.random() < 0.5:
            with file.open("r+b") as stream:
                # Logs are preallocated, so only their start is certain to be in use.
                stream.seek(random.randrange(min(file.stat().st_size, 4096)))
                stream.write(random.randbytes(4))


def restore_old_disk(check: PromiseCheck, node: str) -> None:
    """The old disk lacks writes that only one other node has, and that node is paused when this one returns."""
    data, copy = check.get_node_directory(node) / "data", check.directory / "old-disk"
    lagging, current = random.sample([name for name in NODE_NAMES if name != node], 2)
    check.stop_node(node)
    shutil.copytree(data, copy)
    check.recover_cluster()
    check.signal_nodes([lagging], signal.SIGSTOP)
    time.sleep(8)
    check.signal_nodes([current], signal.SIGSTOP)
    empty_disk(check, node)
    copy.rename(data)
    check.signal_nodes([lagging], signal.SIGCONT)
    check.start_node(node)
    time.sleep(8)
    check.signal_nodes([current], signal.SIGCONT)


def split_partitions(check: PromiseCheck, node: str) -> None:
    """One robot has spooled reports of its former site, and resends them after the split."""
    robot = random.choice(check.robots)
    robot.kill_agent()
    check.import_fleet({robot.name: (random.choice(SITES), "pick")}, "--confirm --retry-seconds 60")
    command = f"cluster split --partitions {2 * len(check.read_resource('/cluster')['partitions'])}"

    def try_split() -> bool:
        try:
            check.run_koru(command)
            return True
        except subprocess.CalledProcessError:
            return False

    with ThreadPoolExecutor(1) as executor:
        executor.submit(try_split)
        time.sleep(random.uniform(1, 4))
        check.restart_node(node)
    check.recover_cluster()
    require_condition("split", try_split)
    robot.restart_agent()


def move_robots(check: PromiseCheck, node: str) -> None:
    with ThreadPoolExecutor(1) as executor:
        fleet = {robot.name: (random.choice(SITES), "pick") for robot in check.robots}
        move = executor.submit(check.import_fleet, fleet, "--confirm --retry-seconds 60")
        time.sleep(random.uniform(0.5, 2))
        check.stop_node(node)
        move.result()


def damage_storage(check: PromiseCheck) -> None:
    faults = [empty_disk, corrupt_disk, restore_old_disk, split_partitions, move_robots]
    rounds = [(fault, hits_leader) for fault in faults for hits_leader in (True, False)]
    for number, (fault, hits_leader) in enumerate(random.sample(rounds, len(rounds))):
        leader = check.recover_cluster()
        node = leader if hits_leader else random.choice([name for name in NODE_NAMES if name != leader])
        print(f"Fault: {fault.__name__} on {node}, leader {leader}", flush=True)
        digest = check.start_rollout(f"release-{number}", len(check.robots))
        fault(check, node)
        check.recover_cluster()
        check.roll_back(f"release-{number}", digest)
    check.check_robots([])
    check.check_replicas()


if __name__ == "__main__":
    run_seeded_check(damage_storage)
