"""A real agent behind an uplink, with a control process that runs each component through the Python client."""

import os
import queue
import subprocess
import sys
import threading
from pathlib import Path

from component_checks import RobotRecord, Sample
from robot import EventSource, Robot
from timing import get_time
from uplink import Uplink

sys.path.insert(0, str(Path(__file__).parents[2] / "clients/python"))
from koru_agent import HealthReport, ModelRunner  # noqa: E402

COMPONENTS = ["main", "perception", "grasping"]
REPORT_PERIOD_MILLIS = 50


def load_model(path: Path | None) -> str | None:
    """Return the model's name, or None for the built-in one that a component has before its baseline."""
    return None if path is None else path.read_text()


class ComponentRobot(Robot):
    """Only the runner of `main` reports."""

    def __init__(self, launcher: Path, directory: Path, create_events: EventSource):
        self.uplink = Uplink()
        self.record = RobotRecord(directory.name, [Sample(0, 0, dict.fromkeys(COMPONENTS))])
        self.pending_safety_stops: queue.SimpleQueue[int] = queue.SimpleQueue()
        self.detached = threading.Event()
        super().__init__(launcher, directory, create_events)
        self.record.kill_times = self.kill_times

    def is_running(self, model: str) -> bool:
        return model in self.record.samples[-1].models.values()

    def _start_agent(self) -> subprocess.Popen:
        self.environment = os.environ | self.uplink.get_environment()
        return super()._start_agent()

    def _run_control_process(self) -> None:
        socket_path = self._directory / "control.sock"
        runners = {name: ModelRunner(socket_path, load_model, self.errors.append, name) for name in COMPONENTS}
        while not self._stopped.wait(REPORT_PERIOD_MILLIS / 1000):
            for component, runner in runners.items():
                start_time = get_time()
                models = self.record.samples[-1].models | {component: runner.select_model()}
                if models != self.record.samples[-1].models:
                    self.record.samples.append(Sample(start_time, get_time(), models))
            report = HealthReport(
                REPORT_PERIOD_MILLIS,
                working=True,
                safety_stop_count=0 if self.pending_safety_stops.empty() else self.pending_safety_stops.get(),
                pick_attempt_count=len(self.record.report_times),
            )
            runners["main"].send_report(report)
            self.record.report_times.append(get_time())
        for runner in runners.values():
            runner.close()
        self.detached.set()
