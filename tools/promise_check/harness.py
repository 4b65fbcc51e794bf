"""A cluster with real agents, the operations that every script uses, and the final check of the record."""

import csv
import hashlib
import itertools
import json
import math
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import checks
from cluster import LAUNCHER, NODE_NAMES, Cluster
from exports import find_export_violations
from robot import EventSource, Robot, create_periodic_events
from timing import get_time, require_condition, wait_until
from writes import WriteRecorder

BLOCKED_SWITCH_SECONDS = 12
UNKNOWN_OUTCOME_EXIT_CODE = 7
# By robot name: the site and the task.
Fleet = dict[str, tuple[str, str]]
SMALL_FLEET = {f"robot-{number}": (f"site-robot-{number}", "pick") for number in range(6)}


def compute_digest(model_name: str) -> str:
    """A model's file contains its name."""
    return hashlib.sha256(model_name.encode()).hexdigest()


def remove_values(violation: str) -> str:
    return re.sub(r"\S*\d\S*", "", violation)


class PromiseCheck(Cluster):
    robot_type = Robot

    def __init__(self, directory: Path, launcher: Path, node_count: int = len(NODE_NAMES)):
        super().__init__(directory, launcher, node_count)
        self.robots: list[Robot] = []
        self.rollback_times: dict[str, float] = {}
        self.delayed_digests: set[str] = set()
        self.violations: list[str] = []
        self.writes = WriteRecorder(self.client)

    def add_violation(self, message: str) -> None:
        print(f"  {message}", flush=True)
        self.violations.append(message)

    def start_fleet(self, fleet: Fleet, create_events: EventSource = create_periodic_events) -> None:
        self.run_koru("cluster start")
        self.import_fleet(fleet)
        self.register_model("good", "--known-good")
        for name in fleet:
            self.run_koru(f"agent enroll {name} --installed-model good --directory {name}")
            self.robots.append(self.robot_type(self.launcher, self.directory / name, create_events))

    def import_fleet(self, fleet: Fleet, options: str = "") -> None:
        rows = "".join(f"{name},{site},a,{task}\n" for name, (site, task) in fleet.items())
        (self.directory / "fleet.csv").write_text("robot_id,site,hardware_revision,task\n" + rows)
        self.run_koru(f"fleet import fleet.csv {options}")

    def register_model(self, name: str, options: str = "") -> None:
        (self.directory / name).write_text(name)
        self.run_koru(f"model register {name} --name {name} {options}")

    def start_rollout(self, name: str, active_count: int, **spec_fields) -> str:
        self.register_model(name)
        self.create_rollout(name, **spec_fields)
        digest = compute_digest(name)
        require_condition("activation", lambda: self.count_robots(digest) >= active_count)
        return digest

    def create_rollout(self, name: str, **spec_fields) -> None:
        """By default the rollout has one stage, and its gate decides nothing."""
        spec = {"name": name, "model": name, "stages": [{"percent": 100}], "shadow": True, "allow_unwatched": True}
        spec.update(spec_fields)
        require_condition(
            "start",
            lambda: self.client.send_request("/rollouts", spec).outcome == "ok"
            or self.client.send_request(f"/rollouts/{name}").outcome == "ok",
        )

    def await_fleet(self, name: str = "first") -> None:
        """Return once every robot is connected, which a rollout and its rollback prove."""
        self.roll_back(name, self.start_rollout(name, len(self.robots)))

    def promote_rollout(self, name: str, robots: list[Robot]) -> None:
        self.run_koru(f"rollout advance {name} --override --reason check --retry-seconds 60")
        digest = compute_digest(name)
        require_condition("promotion", lambda: all(robot.get_fallback_digest() == digest for robot in robots))

    def save_rollback(self, name: str, digest: str) -> None:
        path = f"/rollouts/{name}/rollback"
        require_condition("rollback", lambda: self.client.send_request(path, {}, 0.5).outcome == "ok")
        self.rollback_times[digest] = get_time()

    def send_unsaved_revert(self, arguments: str, expected_error: str = "reverting") -> None:
        """Run a rollback or recall while the cluster has no majority."""
        try:
            self.run_koru(f"{arguments} --json")
            self.add_violation(f"P1: '{arguments}' succeeded without a majority")
        except subprocess.CalledProcessError as error:
            if error.returncode != UNKNOWN_OUTCOME_EXIT_CODE or json.loads(error.output)["error"] != expected_error:
                self.add_violation(f"P4: '{arguments}' exited with code {error.returncode}: {error.output}")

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

    def count_robots(self, digest: str) -> int:
        return sum(robot.get_running_digest() == digest for robot in self.robots)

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
        self.check_rollbacks()
        print(f"Reports sent: {sum(len(robot.report_times) for robot in self.robots)}; exported: {len(rows)}")
        confirmed_count = sum(len(robot.confirmations.confirmed_indexes) for robot in self.robots)
        print(f"Confirmed: {confirmed_count}; late: {totals['late_report_count']}; gaps: {totals['gap_report_count']}")

    def check_rollbacks(self) -> None:
        for robot in self.robots:
            self.violations += [
                f"P4: {robot.name} could activate {permit['digest']} without an intact known-good model"
                for permit in robot.permits_without_fallback
            ]
            self.violations += [f"{robot.name} got {message}" for message in robot.errors]
            for digest, saved_time in self.rollback_times.items():
                self.violations += checks.check_rollback(robot, digest, saved_time)
        delay = max(
            self.find_last_revert_time(digest) - saved_time
            for digest, saved_time in self.rollback_times.items()
            if digest not in self.delayed_digests
        )
        print(f"Slowest revert after the response to a rollback: {delay:.2f} s")

    def check_replicas(self) -> None:
        """Each partition loses its leader once, so the export also reads the segment files of a former follower."""
        expected_lines = sorted((self.directory / "reports.csv").read_text().splitlines())
        for name in NODE_NAMES:
            self.signal_nodes([name], signal.SIGKILL)
            self.run_koru(f"report export without-{name}.csv")
            if sorted((self.directory / f"without-{name}.csv").read_text().splitlines()) != expected_lines:
                self.violations.append(f"P3: the export differs while {name} is down")
            self.recover_cluster()

    def count_unacknowledged_reports(self, robot: Robot) -> int:
        time.sleep(checks.UNSYNCED_REPORT_SECONDS)
        command = [str(robot.launcher), "agent", "status", "--json", "--directory", robot.name]
        return json.loads(subprocess.check_output(command, cwd=self.directory))["unacknowledged_report_count"]


def print_violations(violations: list[str]) -> None:
    print(f"{len(violations)} violations")
    for _, similar_violations in itertools.groupby(sorted(violations, key=remove_values), remove_values):
        print(*itertools.islice(similar_violations, 5), sep="\n", flush=True)


def run_check(
    launcher: Path,
    script: Callable[[PromiseCheck], None],
    fleet: Fleet = SMALL_FLEET,
    create_events: EventSource = create_periodic_events,
    check_type: type[PromiseCheck] = PromiseCheck,
) -> int:
    """Start a fleet with `launcher`, run `script` under a stream of writes, and return the exit code."""
    check = check_type(Path(tempfile.mkdtemp(prefix="koru-promises-")), launcher)
    print(f"Running in {check.directory}")
    try:
        check.start_fleet(fleet, create_events)
        script(check)
        check.writes.stop()
        check.violations += check.writes.find_violations()
        print(f"Token requests: {dict(check.writes.count_outcomes())}")
    finally:
        # A script that fails later must not hide the violations that it has recorded.
        print_violations(check.violations)
        check.writes.stop()
        for robot in check.robots:
            robot.kill_agent()
        check.run_koru("cluster stop")
    if not check.violations:
        shutil.rmtree(check.directory)
    return 1 if check.violations else 0


def run_seeded_check(
    *scripts: Callable[[PromiseCheck], None],
    fleet: Fleet = SMALL_FLEET,
    create_events: EventSource = create_periodic_events,
) -> None:
    """Run each script on a new cluster, with the seed in the first command-line argument, and exit."""
    random.seed(sys.argv[1] if len(sys.argv) > 1 else "1")
    sys.exit(max(run_check(LAUNCHER, script, fleet, create_events) for script in scripts))
