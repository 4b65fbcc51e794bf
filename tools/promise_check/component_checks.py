"""Checks a record of robots with several components. Times are CLOCK_BOOTTIME seconds, and models are names."""

import collections
import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from checks import GRANT_TTL_SECONDS
from harness import compute_digest

# A report this close to a switch or to a kill of the agent may count for either model.
AMBIGUOUS_SECONDS = 3


@dataclass
class Sample:
    """The models of all components after a call of `select_model` that lasted from `start_time` to `end_time`."""

    start_time: float
    end_time: float
    models: dict[str, str | None]


@dataclass
class RobotRecord:
    name: str
    samples: list[Sample] = field(default_factory=list)
    report_times: list[float] = field(default_factory=list)
    kill_times: list[float] = field(default_factory=list)

    def list_models(self, component: str, start_time: float, end_time: float) -> set[str | None]:
        end_times = [sample.end_time for sample in self.samples[1:]] + [math.inf]
        return {
            sample.models[component]
            for sample, sample_end_time in zip(self.samples, end_times)
            if sample.end_time <= end_time and sample_end_time > start_time
        }


@dataclass
class Expectation:
    """Throughout the interval, the component runs `model`. With `is_forbidden`, it never does."""

    promise: str
    component: str
    model: str
    start_time: float
    end_time: float = math.inf
    is_forbidden: bool = False


def compute_model_id(model: str) -> str:
    return compute_digest(model)[:16]


def check_expectation(robot: RobotRecord, expectation: Expectation) -> Iterator[str]:
    models = robot.list_models(expectation.component, expectation.start_time, expectation.end_time)
    if expectation.model in models if expectation.is_forbidden else models != {expectation.model}:
        yield f"{expectation.promise}: {robot.name} ran {sorted(map(str, models))}, against {expectation}"


def check_switches(robot: RobotRecord, components: dict[str, str], saved_times: dict[str, float]) -> Iterator[str]:
    """`components` has each model's component, and `saved_times` the time of the response to its rollback."""
    for previous, sample in zip(robot.samples, robot.samples[1:]):
        for component, model in sample.models.items() - previous.models.items():
            if model is not None and components[model] != component:
                yield f"P2: {robot.name} ran {model} as {component}"
            if (delay := sample.start_time - saved_times.get(model, math.inf)) > GRANT_TTL_SECONDS:
                yield f"P2: {robot.name} entered {model} {delay:.1f} s after its rollback"


def check_requirement(robot: RobotRecord, dependent: str, incompatible: str) -> Iterator[str]:
    for sample in robot.samples:
        if {dependent, incompatible} <= set(sample.models.values()):
            yield f"requirement: {robot.name} ran {dependent} with {incompatible} at {sample.end_time:.1f}"


def check_export(robot: RobotRecord, component: str, rows: list[dict], gap_count: int) -> Iterator[str]:
    """The Python client identifies itself, so each report is either stored or in a gap, and never both."""
    model_ids = collections.defaultdict(list)
    for row in rows:
        if row["robot_id"] == robot.name:
            model_ids[int(row["pick_attempts"])].append(row["model_id"])
    missing_count = 0
    for index, time in enumerate(robot.report_times):
        copies = model_ids.pop(index, [])
        missing_count += not copies
        models = robot.list_models(component, time - AMBIGUOUS_SECONDS, time + AMBIGUOUS_SECONDS)
        is_near_kill = any(abs(time - kill_time) < AMBIGUOUS_SECONDS for kill_time in robot.kill_times)
        if len(copies) > 1:
            yield f"P3: report {index} of {robot.name} is stored {len(copies)} times"
        elif copies and None not in models and not is_near_kill and copies[0] not in map(compute_model_id, models):
            yield f"evidence: report {index} of {robot.name} counts for {copies[0]}, but {component} ran {models}"
    if model_ids:
        yield f"P3: the export has {len(model_ids)} reports that {robot.name} never sent"
    if missing_count != gap_count:
        yield f"P3: the export lacks {missing_count} reports of {robot.name}, but gap_report_count is {gap_count}"
