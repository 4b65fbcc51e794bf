"""The agent's side of the control socket, driven by a test."""

import json
import os
import select
import socket
import time
from pathlib import Path
from typing import Any

Message = dict[str, Any]


def get_boot_time_millis() -> int:
    return int(time.clock_gettime(time.CLOCK_BOOTTIME) * 1000)


class FakeAgent:
    """Serves one connection at a time. A missing message raises AssertionError."""

    def __init__(self, socket_path: Path, timeout_seconds: float) -> None:
        self.timeout_seconds = timeout_seconds
        self.messages: list[Message] = []
        self._received = b""
        self._client: socket.socket | None = None
        self._server = socket.socket(socket.AF_UNIX)
        directory_descriptor = os.open(socket_path.parent, os.O_PATH)
        self._server.bind(f"/proc/self/fd/{directory_descriptor}/{socket_path.name}")
        os.close(directory_descriptor)
        self._server.listen()

    def close(self) -> None:
        self.close_connection()
        self._server.close()

    def close_connection(self) -> None:
        if self._client is not None:
            self._client.close()
        self.messages, self._received = [], b""

    def accept_connection(self) -> None:
        """Close the current connection, and wait until the client has attached on a new one."""
        self.close_connection()
        if not select.select([self._server], [], [], self.timeout_seconds)[0]:
            raise AssertionError(f"no connection within {self.timeout_seconds} s")
        self._client = self._server.accept()[0]
        self.wait_for_message("attach")

    def send_message(self, message_type: str, **fields: object) -> None:
        assert self._client is not None
        line = json.dumps({"type": message_type, **fields}).encode() + b"\n"
        # A client must not assume that one read returns a whole line.
        self._client.sendall(line[:9])
        self._client.sendall(line[9:])

    def wait_for_message(self, message_type: str, **fields: object) -> Message:
        message = self.find_message(self.timeout_seconds, message_type, **fields)
        if message is None:
            raise AssertionError(f"no {message_type} with {fields} in {self.timeout_seconds} s")
        return message

    def find_message(
        self, timeout_seconds: float, message_type: str, **fields: object
    ) -> Message | None:
        """Skip messages until one has the type and the fields. Return None at the timeout."""
        deadline = time.monotonic() + timeout_seconds
        while (message := self._read_message(deadline)) is not None:
            self.messages.append(message)
            if message["type"] == message_type and fields.items() <= message.items():
                return message
        return None

    def _read_message(self, deadline: float) -> Message | None:
        assert self._client is not None
        while b"\n" not in self._received:
            remaining_seconds = deadline - time.monotonic()
            if remaining_seconds <= 0:
                return None
            if select.select([self._client], [], [], remaining_seconds)[0]:
                data = self._client.recv(65536)
                if not data:
                    raise AssertionError("the control process closed the connection")
                self._received += data
        line, self._received = self._received.split(b"\n", 1)
        return dict(json.loads(line))
