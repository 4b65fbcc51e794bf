"""A connection to the control socket that never blocks on a frozen agent."""

import contextlib
import json
import logging
import os
import re
import select
import socket
import time
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from koru_agent.messages import HealthReport, Message, get_boot_time_millis

PROTOCOL_VERSION = 2
MAIN_COMPONENT = "main"
# The agent listens here while its directory is read-only.
FALLBACK_SUFFIX = ".fallback"
# The next agent reads the gaps in this directory.
GAP_DIRECTORY_SUFFIX = ".gaps"
MAX_SOCKET_PATH_BYTES = 107
RECONNECT_DELAY_SECONDS = 0.5
MAX_UNSENT_BYTES = 2 * 1024 * 1024
CLOSE_TIMEOUT_SECONDS = 2.0
# Fits in the space that a full socket gains when its buffer is enlarged.
MAX_FINAL_BYTES = 64 * 1024
REPORT_PREFIX = b'{"type": "report"'

logger = logging.getLogger(__name__)


def _try_connect(client: socket.socket, path: Path) -> bool:
    if len(os.fsencode(path)) <= MAX_SOCKET_PATH_BYTES:
        return client.connect_ex(str(path)) == 0
    with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
        directory_descriptor = os.open(path.parent, os.O_PATH)
        cleanup.callback(os.close, directory_descriptor)
        return client.connect_ex(f"/proc/self/fd/{directory_descriptor}/{path.name}") == 0
    return False


def _chain_calls(argument: object, *functions: Callable[[Any], object]) -> None:
    """Pass argument through built-in functions, with no bytecode between them.

    A signal handler runs only between bytecodes, so its exception cannot separate a transfer from
    the update of its queue.
    """
    results: Iterator[object] = iter([argument])
    for function in functions:
        results = map(function, results)
    next(results)


def _encode_message(message: Message) -> bytes:
    return json.dumps(message).encode() + b"\n"


class AgentConnection:
    """Declares the reports that the agent did not confirm as a gap on the next connection."""

    def __init__(self, socket_path: Path, component: str = MAIN_COMPONENT) -> None:
        if not re.fullmatch("[a-z][a-z0-9_-]{0,31}", component):
            raise ValueError(
                f"component {component!r} must have 1 to 32 lowercase letters, digits, '-' or '_',"
                " and begin with a letter"
            )
        self._socket_path = socket_path
        # An agent without components refuses the field.
        self._component_field = {} if component == MAIN_COMPONENT else {"component": component}
        self._socket: socket.socket | None = None
        self._next_attempt_time = 0.0
        self._received = bytearray()
        self._unsent = bytearray()
        self._attached = False
        self._attach_refused = False
        self._unconfirmed_report_count = 0
        self._saved_report_count = 0
        self._client_id = os.urandom(8).hex()
        self._confirmed_report_count = 0
        self._identified = False
        self._accepts_digests = False
        _connections.add(self)

    def is_open(self) -> bool:
        return self._socket is not None

    def is_awaiting_assignment(self) -> bool:
        return self.is_open() and not self._attached and not self._attach_refused

    def try_attach(self) -> bool:
        """Attach again after a close or a refusal, if an attempt is due. Return True if sent.

        The agent refuses until it has seen the close of the previous control process.
        """
        needed = self._socket is None or self._attach_refused
        if not needed or time.monotonic() < self._next_attempt_time:
            return False
        self._next_attempt_time = time.monotonic() + RECONNECT_DELAY_SECONDS
        self._attached = self._attach_refused = False
        is_new_connection = self._socket is None
        if is_new_connection:
            self._open_socket()
        self.send_message({"type": "attach", "version": PROTOCOL_VERSION, **self._component_field})
        if is_new_connection:
            # Before the answer to attach, an earlier agent's refusal would look like that answer.
            self._resume_reports()
        return self.is_open()

    def send_message(self, message: Message) -> bool:
        """Queue a message. Return False if the connection is closed or its buffer is full."""
        if len(self._unsent) > MAX_UNSENT_BYTES:
            # The next connection declares the gap.
            self._truncate_queue()
            self._send_detach()
            self.close()
        if self._socket is not None:
            self._unsent += _encode_message(message)
            self._transfer_bytes()
        return self.is_open()

    def send_report(
        self, report: HealthReport, digest: str | None = None, switch_millis: int | None = None
    ) -> bool:
        """Send a report about digest, which replaced another model at switch_millis."""
        self._unconfirmed_report_count += 1
        message = report.create_message()
        if self._identified:
            message["clock_millis"] = get_boot_time_millis()
        if self._accepts_digests and digest is not None:
            message["digest"] = digest
            if switch_millis is not None:
                message["running_millis"] = get_boot_time_millis() - switch_millis
        return self.send_message(message)

    def receive_messages(self, timeout_seconds: float) -> list[Message]:
        """Return all complete messages, waiting up to timeout_seconds for the first."""
        if self._socket is not None and b"\n" not in self._received:
            poller = select.poll()
            poller.register(self._socket, select.POLLIN)
            poller.poll(timeout_seconds * 1000)
        self._transfer_bytes()
        *lines, self._received = self._received.split(b"\n")
        messages = [json.loads(line) for line in lines]
        for message in messages:
            self._handle_message(message)
        return messages

    def receive_backlog(self, timeout_seconds: float) -> list[Message]:
        """Return all messages, including those that the agent could not write to a full socket."""
        messages = self.receive_messages(0)
        deadline = time.monotonic() + timeout_seconds
        is_answered = not (self._attached and self.send_message({"type": "get_status"}))
        while not is_answered and self.is_open() and time.monotonic() < deadline:
            received = self.receive_messages(max(0, deadline - time.monotonic()))
            is_answered = any(message["type"] == "status" for message in received)
            messages += received
        return messages

    def detach(self) -> None:
        """Close in order. The reports that the agent does not save in time become a gap."""
        self.receive_messages(0)
        if self._socket is None and self._unconfirmed_report_count > 0:
            self._open_socket()
            self._resume_reports()
        deadline = time.monotonic() + CLOSE_TIMEOUT_SECONDS
        while self._socket is not None and self._unsent and time.monotonic() < deadline:
            poller = select.poll()
            poller.register(self._socket, select.POLLOUT)
            poller.poll(max(0, deadline - time.monotonic()) * 1000)
            self._transfer_bytes()
        if self._socket is not None and self._unconfirmed_report_count > 0:
            self._send_gap(self._truncate_queue())
            # An agent that saves everything after the deadline deletes the gap file of this id.
            self._send_gap_id(0)
        self._send_detach()
        while self.is_open() and self._unconfirmed_report_count > 0 and time.monotonic() < deadline:
            self.receive_messages(max(0, deadline - time.monotonic()))
        self.receive_messages(0)
        self._create_gap_file()
        self.abandon()

    def abandon(self) -> None:
        """Close, and declare no gap later."""
        self.close()
        self._received.clear()
        self._unconfirmed_report_count = 0
        self._client_id = os.urandom(8).hex()

    def close(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None

    def _resume_reports(self) -> None:
        numbering = {"client_id": self._client_id, "offset": self._confirmed_report_count}
        self.send_message({"type": "identify", **numbering, "clock_millis": get_boot_time_millis()})
        self._send_gap(self._unconfirmed_report_count)

    def _send_gap(self, report_count: int) -> None:
        """Declare the last report_count reports as a gap."""
        if report_count > 0:
            self._send_gap_id(report_count)
            self.send_message({"type": "gap", "report_count": report_count})

    def _send_gap_id(self, report_count: int) -> None:
        offset = self._confirmed_report_count + self._unconfirmed_report_count - report_count
        self.send_message({"type": "gap_id", "client_id": self._client_id, "offset": offset})

    def _create_gap_file(self) -> None:
        if self._unconfirmed_report_count > 0:
            offset = self._confirmed_report_count
            name = f"{self._client_id}-{offset}-{self._unconfirmed_report_count}"
            try:
                Path(f"{self._socket_path}{GAP_DIRECTORY_SUFFIX}", name).touch()
            except OSError as error:
                logger.warning("Cannot declare the unconfirmed reports as a gap: %s", error)

    def _truncate_queue(self) -> int:
        """Drop the lines that start after MAX_FINAL_BYTES. Return how many of them are reports."""
        size = self._unsent.find(b"\n", MAX_FINAL_BYTES) + 1 or len(self._unsent)
        report_count = sum(
            line.startswith(REPORT_PREFIX) for line in self._unsent[size:].split(b"\n")
        )
        del self._unsent[size:]
        return report_count

    def _send_detach(self) -> None:
        """The agent counts a close without this request as a crash."""
        if self._socket is not None:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, MAX_UNSENT_BYTES)
            self._unsent += _encode_message({"type": "detach"})
            self._transfer_bytes()

    def _open_socket(self) -> None:
        self._socket = client = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM)
        client.setblocking(False)
        self._received.clear()
        self._unsent.clear()
        self._saved_report_count = 0
        self._identified = False
        self._accepts_digests = False
        paths = (f"{self._socket_path}{suffix}" for suffix in ("", FALLBACK_SUFFIX))
        if not any(_try_connect(client, Path(path)) for path in paths):
            self.close()

    def _handle_message(self, message: Message) -> None:
        if message["type"] == "saved":
            added_count = message["report_count"] - self._saved_report_count
            self._unconfirmed_report_count -= added_count
            self._confirmed_report_count += added_count
            self._saved_report_count += added_count
        elif message["type"] == "identified":
            self._identified = True
            self._accepts_digests = message.get("accepts_digests", False)
        elif message["type"] == "error" and not self._attached:
            self._attach_refused = True
        elif message["type"] == "assignment":
            self._attached = True
            self._attach_refused = False

    def _transfer_bytes(self) -> None:
        if self._socket is None:
            return
        try:
            # Reading comes first, so that a failed write does not discard the last confirmations.
            with contextlib.suppress(BlockingIOError):
                size = -1
                while size < (size := len(self._received)):
                    _chain_calls(65536, self._socket.recv, self._received.extend)
                raise ConnectionResetError("closed by the agent")
            while self._unsent:
                _chain_calls(self._unsent, self._socket.send, slice, self._unsent.__delitem__)
        except BlockingIOError:
            pass
        except OSError as error:
            logger.warning("The connection to %s failed: %s", self._socket_path, error)
            self.close()


def _close_inherited_connections() -> None:
    """A forked worker that kept the socket would hide its parent's crash from the agent."""
    for connection in _connections:
        connection.abandon()


_connections = weakref.WeakSet[AgentConnection]()
os.register_at_fork(after_in_child=_close_inherited_connections)
