"""A real agent process with a control process that records what it sends and is told to run."""

import json
import select
import socket
import subprocess
import threading
import time
from pathlib import Path

from client import get_time

REPORT_PERIOD_MILLIS = 20


class Robot:
    """Each report's pick_attempt_count is its index in `report_times`, which identifies it in an export."""

    def __init__(self, launcher: Path, directory: Path):
        self.name = directory.name
        self.report_times: list[float] = []
        self.kill_times: list[float] = []
        self.switches: list[tuple[float, str | None]] = [(0, None)]
        self.permits: list[dict] = []
        self.errors: list[dict] = []
        self._launcher = launcher
        self._directory = directory
        self._assignment: dict = {}
        self._stopped = threading.Event()
        self._agent = self._start_agent()
        threading.Thread(target=self._run_control_process, daemon=True).start()

    def get_running_digest(self) -> str | None:
        return self.switches[-1][1]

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
            return subprocess.Popen([self._launcher, "agent", "--directory", self._directory], stdout=log, stderr=log)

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
        last_announcement = None
        while not self._stopped.wait(REPORT_PERIOD_MILLIS / 1000):
            while select.select([connection], [], [], 0)[0]:
                self._receive_message(connection)
            if (digest := self._select_digest()) != self.get_running_digest():
                self.switches.append((get_time(), digest))
            announcement = {"digest": digest, "revert_sequence": self._assignment["revert_sequence"]}
            if announcement != last_announcement:
                last_announcement = announcement
                send_message(type="running", **announcement)
            if self._assignment.get("preload_digest") not in (None, digest):
                send_message(type="safe_point", digest=self._assignment["preload_digest"])
            send_message(
                type="report",
                interval_millis=REPORT_PERIOD_MILLIS,
                working=True,
                pick_attempt_count=len(self.report_times),
            )
            self.report_times.append(get_time())
        send_message(type="detach")

    def _receive_message(self, connection: socket.socket) -> None:
        with connection.makefile("rb", buffering=0) as stream:
            line = stream.readline()
        if not line.endswith(b"\n"):
            raise EOFError
        message = json.loads(line)
        if message["type"] != "assignment":
            self.errors.append(message)
            return
        self._assignment = message
        if message.get("permit"):
            self.permits.append(message["permit"])

    def _select_digest(self) -> str | None:
        permit = self._assignment.get("permit")
        if permit:
            deadline = "lease" if permit["digest"] == self.get_running_digest() else "grant"
            if get_time() * 1000 < permit[f"{deadline}_deadline_millis"]:
                return permit["digest"]
        return self._assignment.get("fallback_digest")
