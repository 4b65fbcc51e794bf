"""An example control process: a gripper that computes its grip force with a linear model.

A model file is JSON such as {"gain": 2.0, "offset": 1.0}, which is the ideal model. A force that is
too far from the ideal drops the item, and an operator takes over.
"""

import argparse
import json
import logging
import random
import signal
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from koru_agent import HealthReport, ModelRunner

FORCE_TOLERANCE = 0.5


class ForceModel(Protocol):
    def compute_force(self, mass: float) -> float:
        """Return the grip force in newtons for a mass in kilograms."""


@dataclass(frozen=True)
class GripModel:
    gain: float
    offset: float

    def compute_force(self, mass: float) -> float:
        return self.gain * mass + self.offset


IDEAL_MODEL = GripModel(gain=2.0, offset=1.0)


def load_model(path: Path | None) -> GripModel:
    return IDEAL_MODEL if path is None else GripModel(**json.loads(path.read_text()))


def stop_robot(reason: str) -> None:
    print(f"stopped: {reason}", flush=True)


def pick_item(model: ForceModel, pick_millis: int) -> HealthReport:
    mass = random.uniform(0.1, 2.0)
    force_error = abs(model.compute_force(mass) - IDEAL_MODEL.compute_force(mass))
    drop_count = int(force_error > FORCE_TOLERANCE)
    return HealthReport(
        pick_millis,
        working=True,
        takeover_count=drop_count,
        pick_failure_count=drop_count,
        pick_attempt_count=1,
        values={"grip_force_error_newtons": [force_error]},
    )


def run_control_loop(
    runner: ModelRunner[ForceModel], pick_millis: int, exit_requested: threading.Event
) -> None:
    previous_model = None
    while not exit_requested.is_set():
        # The gripper is empty between two picks, so this is a safe point.
        model = runner.select_model()
        if model != previous_model:
            print(f"running {model}", flush=True)
            previous_model = model
        time.sleep(pick_millis / 1000)
        runner.send_report(
            pick_item(model, pick_millis) if model else HealthReport(pick_millis, working=False)
        )


def run_picker(
    socket_path: Path,
    loader: Callable[[Path | None], ForceModel],
    pick_millis: int,
    component: str = "main",
) -> None:
    runner = ModelRunner(socket_path, loader, stop_robot, component)
    logging.basicConfig()
    # An exception from a handler would be lost if it interrupted the finalizer of a model.
    exit_requested = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, frame: exit_requested.set())
    run_control_loop(runner, pick_millis, exit_requested)
    runner.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("socket", type=Path, help="the agent's control.sock")
    parser.add_argument("--pick-millis", type=int, default=100, help="the duration of one pick")
    parser.add_argument("--component", default="main", help="the component whose model it runs")
    arguments = parser.parse_args()
    run_picker(arguments.socket, load_model, arguments.pick_millis, arguments.component)


if __name__ == "__main__":
    main()
