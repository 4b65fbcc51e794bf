"""Three regions whose robots have several components, and the final check of their record."""

import contextlib
import csv
import json
import math
import pickle
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import checks
import component_checks
from cluster import reserve_port_blocks
from component_checks import Expectation
from component_robot import COMPONENTS, ComponentRobot
from exports import find_export_violations
from harness import PromiseCheck, compute_digest
from timing import get_time, require_condition, wait_until

REGIONS = ["east", "west", "europe"]
# By the suffix of the node's name.
ROLES = {"control": ["controller", "gateway"], "ingest": ["ingest"]}
INGEST_NODES = [f"{region}-ingest" for region in REGIONS]


def list_region_nodes(region_or_node: str) -> list[str]:
    return [f"{region_or_node.split('-')[0]}-{suffix}" for suffix in ROLES]


class RegionCheck(PromiseCheck):
    """A model's name begins with its component's, and a rollout has the name of its model."""

    robot_type = ComponentRobot
    robots: list[ComponentRobot]

    def __init__(self, directory: Path, launcher: Path):
        super().__init__(directory, launcher)
        self.components = {"good": "main"}
        self.saved_times: dict[str, float] = {}
        self.expectations: list[tuple[str, Expectation]] = []
        self.incompatible_pairs: list[tuple[str, str]] = []

    def write_nodes(self, nodes_file: Path, node_count: int) -> None:
        ports = reserve_port_blocks()
        nodes = [
            dict(name=f"{region}-{suffix}", host="127.0.0.1", base_port=next(ports), roles=roles, region=region)
            for region in REGIONS
            for suffix, roles in ROLES.items()
        ]
        nodes_file.write_text(json.dumps({"nodes": nodes, "partition_count": node_count}))

    def register_component_model(self, name: str, options: str = "") -> None:
        self.components[name] = name.split("-")[0]
        self.register_model(name, f"--component {self.components[name]} --retry-seconds 60 {options}")

    def start_candidate(self, name: str, options: str = "", **spec_fields) -> None:
        self.register_component_model(name, options)
        self.create_rollout(name, **spec_fields)

    def await_models(self, *models: str) -> None:
        require_condition(
            f"activation of {models}", lambda: all(robot.is_running(model) for robot in self.robots for model in models)
        )

    def add_expectation(self, robots: list[ComponentRobot], promise: str, model: str, *fields) -> Expectation:
        expectation = Expectation(promise, self.components[model], model, *fields)
        self.expectations += [(robot.name, expectation) for robot in robots]
        return expectation

    @contextlib.contextmanager
    def expect_models(self, robots: list[ComponentRobot], promise: str, *models: str) -> Iterator[None]:
        """`robots` must run `models` throughout the context."""
        start_time = get_time()
        yield
        for model in models:
            self.add_expectation(robots, promise, model, start_time, get_time())

    def expect_revert(
        self, robots: list[ComponentRobot], promise: str, model: str, start_time: float, seconds=checks.REVERT_SECONDS
    ) -> Expectation:
        """Wait for the revert. The model is then forbidden until the `end_time` of the result."""
        deadline = start_time + seconds
        wait_until(lambda: not any(robot.is_running(model) for robot in robots), deadline - get_time())
        print(f"  {promise}: left {model} within {get_time() - start_time:.1f} s", flush=True)
        return self.add_expectation(robots, promise, model, min(get_time(), deadline), math.inf, True)

    def roll_back_model(self, model: str, robots: list[ComponentRobot] | None = None) -> None:
        self.save_rollback(model, compute_digest(model))
        self.saved_times[model] = get_time()
        self.expect_revert(robots or self.robots, "P4", model, get_time())

    @contextlib.contextmanager
    def fail_nodes(self, action: str, names: list[str]) -> Iterator[None]:
        """`action` is "pause", "kill" or "erase", which also empties the disks. The cluster recovers afterwards."""
        print(f"Fault: {action} {names}", flush=True)
        if action == "pause":
            self.signal_nodes(names, signal.SIGSTOP)
        else:
            self.signal_nodes(names, signal.SIGKILL)
            require_condition(f"exit of {names}", lambda: not any(map(self.is_listening, names)))
        if action == "erase":
            for name in names:
                shutil.rmtree(self.get_node_directory(name) / "data")
        try:
            yield
        finally:
            if action == "pause":
                self.signal_nodes(names, signal.SIGCONT)
        self.recover_cluster()

    def check_models(self) -> None:
        """Also saves the record, for the analysis of a failure."""
        records = {robot.name: robot.record for robot in self.robots}
        (self.directory / "record.pickle").write_bytes(pickle.dumps((records, self.expectations, self.saved_times)))
        for name, expectation in self.expectations:
            self.violations += component_checks.check_expectation(records[name], expectation)
        for robot in self.robots:
            self.violations += [f"{robot.name} got the safe stop '{reason}'" for reason in robot.errors]
            self.violations += component_checks.check_switches(robot.record, self.components, self.saved_times)
            for pair in self.incompatible_pairs:
                self.violations += component_checks.check_requirement(robot.record, *pair)
        switch_count = sum(len(record.samples) - 1 for record in records.values())
        print(f"Switches: {switch_count}; expectations: {len(self.expectations)}")

    def check_exports(self) -> None:
        for robot in self.robots:
            robot.stop_reporting()
        for robot in self.robots:
            require_condition("detach", robot.detached.is_set)
            require_condition("empty spool", lambda: self.count_unacknowledged_reports(robot) == 0)
        totals = self.read_resource("/reports/totals?per_robot=true")
        gap_counts = {entry["robot_id"]: entry["gap_report_count"] for entry in totals["robots"]}
        for component in COMPONENTS:
            export_file = self.directory / f"{component}.csv"
            self.run_koru(f"report export {export_file.name} --component {component}")
            # `check_export` compares the gaps with the robots' records instead.
            self.violations += find_export_violations(self.client, export_file, infer_gaps=False)
            rows = list(csv.DictReader(export_file.read_text().splitlines()))
            for robot in self.robots:
                self.violations += component_checks.check_export(robot.record, component, rows, gap_counts[robot.name])
        sent_count = sum(len(robot.record.report_times) for robot in self.robots)
        print(f"Reports sent: {sent_count}; exported: {len(rows)}; in gaps: {sum(gap_counts.values())}")
