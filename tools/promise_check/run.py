#!/usr/bin/env python3
"""Checks P1 to P5 on real agent and server processes, without the simulator or its history checker.

Usage: run.py [SEED]. It takes about 8 minutes, and keeps its temporary directory after a failure.
"""

import csv
import hashlib
import itertools
import json
import math
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import checks
from client import Client, get_time
from exports import find_export_violations
from robot import Robot
from writes import WriteRecorder

LAUNCHER = Path(os.environ.get("KORU_LAUNCHER", Path(__file__).parents[2] / "koru")).resolve()
ROBOT_NAMES = [f"robot-{number}" for number in range(6)]
NODE_NAMES = ["node-1", "node-2", "node-3"]
FAULTS = ["kill leader", "pause leader", "kill follower", "pause follower", "restart all", "restart agent"]
BLOCKED_SWITCH_SECONDS = 12
KNOWN_GOOD_DIGEST = hashlib.sha256(b"good").hexdigest()


def wait_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    deadline = get_time() + timeout_seconds
    while not (satisfied := bool(condition())) and get_time() < deadline:
        time.sleep(0.05)
    return satisfied


def require_condition(description: str, condition: Callable[[], object]) -> None:
    if not wait_until(condition, 120):
        raise TimeoutError(f"no {description} within 120 s")


def remove_values(violation: str) -> str:
    return re.sub(r"\S*\d\S*", "", violation)


def reserve_ports(base_port: int) -> bool:
    """Reserve a free block of 10 ports until this process exits, with a UDP socket on base_port as FreePorts does."""
    try:
        for port in range(base_port, base_port + 10):
            socket.create_server(("127.0.0.1", port)).close()
        with socket.socket(type=socket.SOCK_DGRAM) as reservation:
            reservation.bind(("127.0.0.1", base_port))
            reservation.detach()
        return True
    except OSError:
        return False


def write_nodes_file(nodes_file: Path) -> None:
    """By default the ports are above those that `cluster init` selects, and below the ephemeral range."""
    first_port, last_port = map(int, os.environ.get("KORU_PORT_RANGE", "16000-31999").split("-"))
    blocks = range(first_port, last_port, 10)
    base_ports = filter(reserve_ports, random.SystemRandom().sample(blocks, len(blocks)))
    nodes = [
        {"name": name, "host": "127.0.0.1", "base_port": base_port, "roles": ["controller", "ingest", "gateway"]}
        for name, base_port in zip(NODE_NAMES, base_ports)
    ]
    nodes_file.write_text(json.dumps({"nodes": nodes, "partition_count": 3}))


class PromiseCheck:
    def __init__(self, directory: Path, launcher: Path):
        self.launcher = launcher
        self.java_options = os.environ.get("KORU_JAVA_OPTIONS", "")
        self.directory = directory
        self.robots: list[Robot] = []
        self.rollback_times: dict[str, float] = {}
        self.delayed_digests: set[str] = set()
        self.violations: list[str] = []
        write_nodes_file(directory / "nodes.yaml")
        self.run_koru("cluster init nodes.yaml")
        self.client = Client(directory / ".koru")

    def run_koru(self, arguments: str) -> str:
        connection_variables = ("KORU_CLUSTER", "KORU_ENDPOINTS", "KORU_TOKEN", "KORU_CA")
        environment = {key: value for key, value in os.environ.items() if not key.startswith(connection_variables)}
        environment["KORU_JAVA_OPTIONS"] = self.java_options
        command = [str(self.launcher), *arguments.split()]
        return subprocess.check_output(command, cwd=self.directory, env=environment, text=True)

    def start_fleet(self) -> None:
        self.run_koru("cluster start")
        rows = "".join(f"{name},site-{name},a,pick\n" for name in ROBOT_NAMES)
        (self.directory / "fleet.csv").write_text("robot_id,site,hardware_revision,task\n" + rows)
        self.run_koru("fleet import fleet.csv")
        (self.directory / "good").write_text("good")
        self.run_koru("model register good --name good --known-good")
        for name in ROBOT_NAMES:
            self.run_koru(f"agent enroll {name} --installed-model good --directory {name}")
            self.robots.append(Robot(self.launcher, self.directory / name))

    def start_rollout(self, name: str, active_count: int) -> str:
        (self.directory / name).write_text(name)
        self.run_koru(f"model register {name} --name {name}")
        spec = {"name": name, "model": name, "stages": [{"percent": 100}], "shadow": True, "allow_unwatched": True}
        require_condition(
            "start",
            lambda: self.client.send_request("/rollouts", spec).outcome == "ok"
            or self.client.send_request(f"/rollouts/{name}").outcome == "ok",
        )
        digest = hashlib.sha256(name.encode()).hexdigest()
        require_condition("activation", lambda: self.count_robots(digest) >= active_count)
        return digest

    def save_rollback(self, name: str, digest: str) -> None:
        path = f"/rollouts/{name}/rollback"
        require_condition("rollback", lambda: self.client.send_request(path, {}, 0.5).outcome == "ok")
        self.rollback_times[digest] = get_time()

    def roll_back(self, name: str, digest: str) -> None:
        self.save_rollback(name, digest)
        wait_until(lambda: self.count_robots(digest) == 0, checks.REVERT_SECONDS + 1)

    def roll_back_and_wait(self, name: str, digest: str) -> None:
        """The first robot delays its revert, so that a premature return of `--wait` is visible."""
        self.robots[0].switch_blocked_until = math.inf
        self.save_rollback(name, digest)
        self.robots[0].switch_blocked_until = get_time() + BLOCKED_SWITCH_SECONDS
        self.run_koru(f"rollout rollback {name} --wait")
        if robot_count := self.count_robots(digest):
            self.violations.append(f"P4: rollback --wait returned while {robot_count} robots ran {name}")
        print(f"rollback --wait returned after {get_time() - self.rollback_times[digest]:.1f} s")
        self.delayed_digests.add(digest)

    def check_rollback_confirmation(self) -> None:
        """In the second round the first robot's agent never learns of the switch, as if it were still in progress."""
        self.robots[0].unannounced_digests.add(hashlib.sha256(b"unannounced").hexdigest())
        for name in ("announced", "unannounced"):
            leader = self.recover_cluster()
            digest = self.start_rollout(name, len(self.robots))
            self.signal_nodes([leader], signal.SIGKILL)
            self.roll_back_and_wait(name, digest)

    def check_model_repair(self) -> None:
        """One agent must repair its known-good file after a restart, and two before they permit a candidate."""
        restarted, corrupt, missing = random.sample(self.robots, 3)
        for robot in (restarted, corrupt):
            robot.get_model_file(KNOWN_GOOD_DIGEST).write_text("goof")
        missing.get_model_file(KNOWN_GOOD_DIGEST).unlink()
        restarted.restart_agent()
        if not wait_until(lambda: restarted.has_intact_model(KNOWN_GOOD_DIGEST), 60):
            self.violations.append(f"P4: {restarted.name} did not repair its known-good model after a restart")
        self.roll_back("repair", self.start_rollout("repair", len(self.robots)))

    def check_replicas(self) -> None:
        """Each partition loses its leader once, so the export also reads the segment files of a former follower."""
        expected_lines = sorted((self.directory / "reports.csv").read_text().splitlines())
        for name in NODE_NAMES:
            self.signal_nodes([name], signal.SIGKILL)
            self.run_koru(f"report export without-{name}.csv")
            if sorted((self.directory / f"without-{name}.csv").read_text().splitlines()) != expected_lines:
                self.violations.append(f"P3: the export differs while {name} is down")
            self.recover_cluster()

    def delay_reports(self, signal_number: int) -> tuple[float, float]:
        """Return an interval whose reports are late because of their age alone."""
        self.recover_cluster()
        name = f"outage-{signal_number:d}"
        self.roll_back(name, self.start_rollout(name, len(self.robots)))  # Every robot is now connected.
        self.signal_nodes(NODE_NAMES, signal_number)
        start_time = get_time()
        time.sleep(checks.LATE_SECONDS + 3)
        end_time = get_time() - checks.LATE_SECONDS
        if signal_number == signal.SIGSTOP:
            self.signal_nodes(NODE_NAMES, signal.SIGCONT)
        self.recover_cluster()
        return start_time, end_time

    def count_robots(self, digest: str) -> int:
        return sum(robot.get_running_digest() == digest for robot in self.robots)

    def signal_nodes(self, names: list[str], signal_number: int) -> None:
        for name in names:
            os.kill(int((self.directory / ".koru/nodes" / name / "server.pid").read_text()), signal_number)

    def restart_node(self, name: str) -> None:
        """Kill one node, start it without the other stopped nodes, and wait until its API port is open."""
        directory = self.directory / ".koru/nodes" / name
        self.signal_nodes([name], signal.SIGKILL)
        require_condition(f"exit of {name}", lambda: not self.is_listening(name))
        with (directory / "server.log").open("a") as log:
            server = subprocess.Popen([self.launcher, "server", "--node-directory", directory], stdout=log, stderr=log)
        (directory / "server.pid").write_text(str(server.pid))
        require_condition(f"start of {name}", lambda: self.is_listening(name))

    def is_listening(self, name: str) -> bool:
        node = json.loads((self.directory / "nodes.yaml").read_text())["nodes"][NODE_NAMES.index(name)]
        with socket.socket() as connection:
            return connection.connect_ex((node["host"], node["base_port"])) == 0

    def recover_cluster(self) -> str:
        """Start the stopped nodes, wait for full replication, and return the leader's name."""
        self.run_koru("cluster start")
        status: dict = {}

        def is_healthy() -> bool:
            status.update(self.client.send_request("/cluster").body)
            return bool(status.get("leader")) and not status["warnings"]

        require_condition("recovery", is_healthy)
        return status["leader"]

    def roll_back_during_fault(self, name: str, fault: str, active_count: int) -> None:
        leader = self.recover_cluster()
        follower = random.choice([node for node in NODE_NAMES if node != leader])
        action, target = fault.split()
        targets = {"leader": [leader], "follower": [follower], "all": NODE_NAMES}.get(target, [])
        digest = self.start_rollout(name, active_count)
        self.signal_nodes(targets, signal.SIGSTOP if action == "pause" else signal.SIGKILL)
        if target == "all":
            self.recover_cluster()
        elif target == "agent":
            random.choice(self.robots).restart_agent()
        self.roll_back(name, digest)
        if action == "pause":
            self.signal_nodes(targets, signal.SIGCONT)

    def lose_majority(self) -> tuple[float, float]:
        """Return an interval whose reports stayed in the spools until after a restart of their agents."""
        leader = self.recover_cluster()
        digest = self.start_rollout("lease", len(self.robots))
        revision = self.client.send_request("/rollouts/lease", timeout_seconds=30).body["revision"]
        self.signal_nodes([name for name in NODE_NAMES if name != leader], signal.SIGKILL)
        loss_time = get_time()
        advance = {"expected_revision": revision, "override": True, "reason": "promise check"}
        while get_time() < loss_time + checks.LEASE_SECONDS + 1:
            time.sleep(0.2)
            if self.client.send_request("/rollouts/lease/advance", advance).outcome == "ok":
                self.violations.append("P5: an advance succeeded without a majority")
        end_time = get_time()
        for robot in self.robots:
            self.violations += checks.check_lease(robot, digest, loss_time)
            robot.restart_agent()
        print(f"Last lease expiry: {self.find_last_revert_time(digest) - loss_time:.1f} s")
        self.recover_cluster()
        self.roll_back("lease", digest)
        # The surviving leader appends timely reports until it steps down, and they can be committed later.
        return loss_time + checks.LATE_SECONDS, end_time

    def find_last_revert_time(self, digest: str) -> float:
        return max(checks.find_revert_time(robot, digest) for robot in self.robots)

    def check_robots(self, late_intervals: list[tuple[float, float]]) -> None:
        drain_times = {}
        for robot in self.robots:
            robot.stop_reporting()
            require_condition("empty spool", lambda: self.count_unacknowledged_reports(robot) == 0)
            drain_times[robot] = get_time()
        self.run_koru("report export reports.csv")
        self.violations += find_export_violations(self.client, self.directory / "reports.csv")
        rows = list(csv.DictReader((self.directory / "reports.csv").read_text().splitlines()))
        totals = self.client.send_request("/reports/totals?per_robot=true", timeout_seconds=60).body
        robot_totals = {entry["robot_id"]: entry for entry in totals["robots"]}
        for robot in self.robots:
            self.violations += checks.check_reports(robot, rows, late_intervals)
            self.violations += checks.check_timely_reports(robot, rows, drain_times[robot])
            self.violations += checks.check_gaps(robot, robot_totals[robot.name])
            self.violations += [
                f"P4: {robot.name} could activate {permit['digest']} without an intact known-good model"
                for permit in robot.permits_without_fallback
            ]
            self.violations += [f"{robot.name} got {message}" for message in robot.errors]
            for digest, saved_time in self.rollback_times.items():
                self.violations += checks.check_rollback(robot, digest, saved_time)
        delay = max(
            self.find_last_revert_time(digest) - time
            for digest, time in self.rollback_times.items()
            if digest not in self.delayed_digests
        )
        print(f"Slowest revert after the response to a rollback: {delay:.2f} s")
        print(f"Reports sent: {sum(len(robot.report_times) for robot in self.robots)}; exported: {len(rows)}")
        confirmed_count = sum(len(robot.confirmations.confirmed_indexes) for robot in self.robots)
        print(f"Confirmed: {confirmed_count}; late: {totals['late_report_count']}; gaps: {totals['gap_report_count']}")

    def count_unacknowledged_reports(self, robot: Robot) -> int:
        time.sleep(checks.UNSYNCED_REPORT_SECONDS)
        command = [str(robot.launcher), "agent", "status", "--json", "--directory", robot.name]
        return json.loads(subprocess.check_output(command, cwd=self.directory))["unacknowledged_report_count"]


def inject_faults(check: PromiseCheck) -> None:
    outage_intervals = [check.delay_reports(signal.SIGKILL), check.delay_reports(signal.SIGSTOP)]
    check.check_model_repair()
    check.check_rollback_confirmation()
    rounds = [(fault, active_count) for fault in FAULTS for active_count in (0, 1, len(ROBOT_NAMES))]
    for number, (fault, active_count) in enumerate(random.sample(rounds, len(rounds))):
        print(f"Fault: {fault}, once {active_count} robots run the candidate", flush=True)
        check.roll_back_during_fault(f"release-{number}", fault, active_count)
    check.check_robots([*outage_intervals, check.lose_majority()])
    check.check_replicas()


def run_check(launcher: Path, script: Callable[[PromiseCheck], None]) -> int:
    """Start a fleet with `launcher`, run `script` under a stream of writes, and return the exit code."""
    check = PromiseCheck(Path(tempfile.mkdtemp(prefix="koru-promises-")), launcher)
    print(f"Running in {check.directory}")
    writes = WriteRecorder(check.client)
    try:
        check.start_fleet()
        script(check)
        writes.stop()
        check.violations += writes.find_violations()
        print(f"Token requests: {dict(writes.count_outcomes())}")
    finally:
        writes.stop()
        for robot in check.robots:
            robot.kill_agent()
        check.run_koru("cluster stop")
    print(f"{len(check.violations)} violations")
    for _, violations in itertools.groupby(sorted(check.violations, key=remove_values), remove_values):
        print(*itertools.islice(violations, 5), sep="\n")
    if not check.violations:
        shutil.rmtree(check.directory)
    return 1 if check.violations else 0


if __name__ == "__main__":
    random.seed(sys.argv[1] if len(sys.argv) > 1 else "1")
    sys.exit(run_check(LAUNCHER, inject_faults))
