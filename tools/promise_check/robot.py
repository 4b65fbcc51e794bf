"""A real agent process with a control process that records what it sends and is told to run."""

import hashlib
import json
import select
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from timing import get_time

REPORT_PERIOD_MILLIS = 20
# By export column: the field of the report, and the period in reports with which it is not 0.
EVENT_FIELDS = {
    "takeovers": ("takeover_count", 101),
    "stuck_events": ("stuck_count", 103),
    "safety_stops": ("safety_stop_count", 107),
    "pick_failures": ("pick_failure_count", 109),
    "pick_attempts": ("pick_attempt_count", 1),
}


def create_periodic_events(report_index: int, running_digest: str | None) -> dict[str, int]:
    return {field: 0 if report_index % period else report_index for field, period in EVENT_FIELDS.values()}


# Takes a report's index and the running digest, and returns the report's event counts.
EventSource = Callable[[int, str | None], dict[str, int]]


class ConfirmationRecord:
    """Records which reports and gaps the agent's `saved` messages have confirmed."""

    def __init__(self) -> None:
        self.confirmed_indexes: set[int] = set()
        self.confirmed_gap_count = 0
        self.declared_gap_count = 0
        # One entry per report of the current connection: its index, or None if it is part of a gap.
        self._entries: list[int | None] = []
        self._saved_count = 0

    def start_connection(self) -> int:
        """Return the report count of the gap to declare."""
        self._entries = [None] * self.count_unconfirmed_reports()
        self._saved_count = 0
        self.declared_gap_count += len(self._entries)
        return len(self._entries)

    def add_report(self, index: int) -> None:
        self._entries.append(index)

    def confirm_reports(self, saved_count: int) -> bool:
        """Return False if `saved_count` has decreased or exceeds the number sent."""
        if not self._saved_count <= saved_count <= len(self._entries):
            return False
        entries = [self._entries[position] for position in range(self._saved_count, saved_count)]
        self.confirmed_indexes.update(index for index in entries if index is not None)
        self.confirmed_gap_count += entries.count(None)
        self._saved_count = saved_count
        return True

    def count_unconfirmed_reports(self) -> int:
        return len(self._entries) - self._saved_count


class Robot:
    """Each report's pick_attempt_count is its index in `report_times`, which identifies it in an export."""

    def __init__(self, launcher: Path, directory: Path, create_events: EventSource = create_periodic_events):
        self.name = directory.name
        self.report_times: list[float] = []
        self.report_events: list[dict[str, int]] = []
        self.create_events = create_events
        self.confirmations = ConfirmationRecord()
        self.switch_blocked_until = 0.0
        self.unannounced_digests: set[str] = set()
        self.kill_times: list[float] = []
        self.switches: list[tuple[float, str | None]] = [(0, None)]
        self.permits: list[dict] = []
        self.permits_without_fallback: list[dict] = []
        self.errors: list[dict] = []
        self.launcher = launcher
        self.environment: dict[str, str] | None = None
        self._directory = directory
        self._assignment: dict = {}
        self._stopped = threading.Event()
        self._agent = self._start_agent()
        threading.Thread(target=self._run_control_process, daemon=True).start()

    def get_running_digest(self) -> str | None:
        return self.switches[-1][1]

    def get_fallback_digest(self) -> str | None:
        return self._assignment.get("fallback_digest")

    def get_model_file(self, digest: str) -> Path:
        return self._directory / "models" / digest

    def has_intact_model(self, digest: str | None) -> bool:
        try:
            return bool(digest) and hashlib.sha256(self.get_model_file(digest).read_bytes()).hexdigest() == digest
        except FileNotFoundError:
            return False

    def restart_agent(self) -> None:
        self.kill_agent()
        self._agent = self._start_agent()

    def kill_agent(self) -> None:
        self.kill_times.append(get_time())
        self._agent.kill()
        self._agent.wait()

    def stop_reporting(self) -> None:
        self._stopped.set()

    def _start_agent(self) -> subprocess.Popen:
        with (self._directory / "agent.log").open("a") as log:
            command = [self.launcher, "agent", "--directory", self._directory]
            return subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)

    def _run_control_process(self) -> None:
        while not self._stopped.is_set():
            try:
                with socket.socket(socket.AF_UNIX) as connection:
                    connection.connect(str(self._directory / "control.sock"))
                    self._run_session(connection)
            except (OSError, EOFError):
                self._assignment = {"fallback_digest": self._assignment.get("fallback_digest")}
                self.switches.append((get_time(), self._select_digest()))
                time.sleep(0.1)

    def _run_session(self, connection: socket.socket) -> None:
        def send_message(**message) -> None:
            connection.sendall(json.dumps(message).encode() + b"\n")

        send_message(type="attach", version=1)
        self._receive_message(connection)
        if gap_count := self.confirmations.start_connection():
            send_message(type="gap", report_count=gap_count)
        last_announcement = None
        while not self._stopped.wait(REPORT_PERIOD_MILLIS / 1000):
            while select.select([connection], [], [], 0)[0]:
                self._receive_message(connection)
            if get_time() >= self.switch_blocked_until:
                if (digest := self._select_digest()) != self.get_running_digest():
                    self.switches.append((get_time(), digest))
                announcement = {"digest": digest, "revert_sequence": self._assignment["revert_sequence"]}
                if announcement != last_announcement and digest not in self.unannounced_digests:
                    last_announcement = announcement
                    send_message(type="running", **announcement)
                if self._assignment.get("preload_digest") not in (None, digest):
                    send_message(type="safe_point", digest=self._assignment["preload_digest"])
            events = self.create_events(len(self.report_times), self.get_running_digest())
            send_message(type="report", interval_millis=REPORT_PERIOD_MILLIS, working=True, confirm=True, **events)
            self.report_events.append(events)
            self.confirmations.add_report(len(self.report_times))
            self.report_times.append(get_time())
        send_message(type="detach")

    def _receive_message(self, connection: socket.socket) -> None:
        with connection.makefile("rb", buffering=0) as stream:
            line = stream.readline()
        if not line.endswith(b"\n"):
            raise EOFError
        message = json.loads(line)
        if message["type"] == "saved" and self.confirmations.confirm_reports(message["report_count"]):
            return
        if message["type"] != "assignment":
            self.errors.append(message)
            return
        self._assignment = message
        if message.get("permit"):
            self.permits.append(message["permit"])
            if not self.has_intact_model(message["fallback_digest"]):
                self.permits_without_fallback.append(message["permit"])

    def _select_digest(self) -> str | None:
        permit = self._assignment.get("permit")
        if permit:
            deadline = "lease" if permit["digest"] == self.get_running_digest() else "grant"
            if get_time() * 1000 < permit[f"{deadline}_deadline_millis"]:
                return permit["digest"]
        return self._assignment.get("fallback_digest")
