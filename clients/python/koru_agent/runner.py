"""Loads models and enforces the agent's deadlines inside the control process."""

import logging
import math
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Generic

from koru_agent.connection import MAIN_COMPONENT, AgentConnection
from koru_agent.loader import Model, ModelLoader
from koru_agent.messages import Assignment, HealthReport, create_safe_point, get_boot_time_millis

WAIT_SECONDS = 0.5
WAIT_PERIOD_SECONDS = 10.0
SAFE_POINT_PERIOD_SECONDS = 0.1
IDLE_POLL_PERIOD_SECONDS = 5.0
# After this long without a read, renewals may have filled the socket's buffer.
BACKLOG_TIMEOUT_SECONDS = 30.0

logger = logging.getLogger(__name__)


class ModelRunner(Generic[Model]):
    """Decides which model runs. Call all methods from the control loop's thread.

    load_model runs on a background thread, so a slow load never delays a revert, provided that it
    releases the global interpreter lock. It receives None for an installed model that the agent
    has no file of. The known-good model stays loaded.

    A runner serves one component. A robot can have one runner for each, in any of its processes.
    """

    def __init__(
        self,
        socket_path: Path,
        load_model: Callable[[Path | None], Model],
        stop_robot: Callable[[str], None],
        component: str = MAIN_COMPONENT,
    ) -> None:
        self._connection = AgentConnection(socket_path, component)
        self._loader = ModelLoader(load_model, self._connection.send_message)
        self._stop_robot = stop_robot
        self._assignment = Assignment()
        self._running_digest: str | None = None
        self._switch_millis: int | None = None
        self._confirmed_revert_sequence: int | None = None
        self._next_safe_point_time = 0.0
        self._next_wait_time = 0.0
        self._next_idle_poll_time = 0.0
        self._backlog_time = math.inf

    def select_model(self) -> Model | None:
        """Return the model to run until the next safe point, or None to keep the robot still.

        Call it at every safe point. It waits up to 0.5 s for the agent, at most once in 10 s.
        """
        self._process_messages()
        self._wait_for_assignment()
        self._switch_model()
        self._request_grant()
        digest = self._running_digest
        return None if digest is None else self._loader.get_model(digest)

    def is_revert_due(self) -> bool:
        """Return True if the running model is no longer allowed. Call it between safe points."""
        self._process_messages()
        allowed_digest = self._assignment.select_digest(self._running_digest)
        return self._running_digest not in (None, allowed_digest, self._assignment.fallback_digest)

    def send_report(self, report: HealthReport) -> bool:
        """Send a report about the running model. Return False if the agent is unreachable.

        A report that the agent does not save becomes part of a gap in the cluster's totals.
        """
        # The first report needs a connection.
        if self._next_idle_poll_time == 0:
            self._process_messages()
        is_sent = self._connection.send_report(report, self._running_digest, self._switch_millis)
        # An idle robot may only report, and must still reconnect and start its loads.
        if time.monotonic() >= self._next_idle_poll_time:
            self._process_messages()
        return is_sent

    def report_failure(self) -> None:
        """Unload the running model after it raised an error, and tell the agent."""
        if self._running_digest is not None:
            self._loader.discard_failed_model(self._running_digest)
            self._running_digest = None

    def close(self) -> None:
        """Detach. The agent counts an exit without this call as a crash of the running model.

        It waits up to 2 s for the agent to save the last reports.
        """
        self._next_idle_poll_time = math.inf
        self._connection.detach()

    def _process_messages(self, timeout_seconds: float = 0) -> None:
        self._next_idle_poll_time = time.monotonic() + IDLE_POLL_PERIOD_SECONDS
        if time.monotonic() < self._backlog_time:
            messages = self._connection.receive_messages(timeout_seconds)
        else:
            messages = self._connection.receive_backlog(WAIT_SECONDS)
        self._backlog_time = time.monotonic() + BACKLOG_TIMEOUT_SECONDS
        stop_reasons = []
        for message in messages:
            if message["type"] == "assignment":
                self._assignment = Assignment.parse_message(message)
                if self._assignment.revert_sequence != self._confirmed_revert_sequence:
                    self._announce_running_model()
            elif message["type"] == "safe_stop":
                stop_reasons.append(message["reason"])
            elif message["type"] == "error":
                logger.error("The agent refused a request: %s", message["message"])
        # The callback can raise, which must not discard an assignment.
        for reason in stop_reasons:
            self._stop_robot(reason)
        if not self._connection.is_open():
            self._assignment = replace(self._assignment, preload_digest=None, permit=None)
        if self._connection.try_attach():
            self._loader.reset_announcements()
            self._announce_running_model()
        self._loader.update_loads(self._assignment, self._running_digest)

    def _switch_model(self) -> None:
        selected_digest = self._assignment.select_digest(self._running_digest)
        allowed_digests = (selected_digest, self._assignment.fallback_digest)
        digest = next(filter(self._loader.is_loaded, allowed_digests), None)
        if digest != self._running_digest:
            self._switch_millis = None if self._running_digest is None else get_boot_time_millis()
            self._running_digest = digest
            self._announce_running_model()
            self._loader.update_loads(self._assignment, digest)

    def _announce_running_model(self) -> None:
        sequence = self._assignment.revert_sequence
        message = {"type": "running", "digest": self._running_digest, "revert_sequence": sequence}
        if self._connection.send_message(message):
            self._confirmed_revert_sequence = sequence

    def _is_grant_needed(self) -> bool:
        digest = self._assignment.preload_digest
        return digest != self._running_digest and self._loader.is_loaded(digest)

    def _request_grant(self) -> None:
        now = time.monotonic()
        if not self._is_grant_needed() or now < self._next_safe_point_time:
            return
        self._next_safe_point_time = now + SAFE_POINT_PERIOD_SECONDS
        self._connection.send_message(create_safe_point(self._assignment.preload_digest))
        self._wait_while(self._is_grant_needed)

    def _wait_for_assignment(self) -> None:
        """The fallback that the previous agent assigned may have been revoked since."""
        if self._assignment.fallback_digest is not None:
            self._wait_while(self._connection.is_awaiting_assignment)

    def _wait_while(self, condition: Callable[[], bool]) -> None:
        now = time.monotonic()
        if not condition() or now < self._next_wait_time:
            return
        self._next_wait_time = now + WAIT_PERIOD_SECONDS
        while condition() and (remaining_seconds := now + WAIT_SECONDS - time.monotonic()) > 0:
            self._process_messages(remaining_seconds)
            self._switch_model()
