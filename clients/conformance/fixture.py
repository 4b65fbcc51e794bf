"""Starts the control process under test, and brings it onto the known-good model."""

import os
import shutil
import subprocess
import tempfile
import unittest
from dataclasses import dataclass
from pathlib import Path

from fake_agent import FakeAgent, Message, get_boot_time_millis

OLD, NEW, OTHER = ("a" * 64, "b" * 64, "c" * 64)


@dataclass(frozen=True)
class Options:
    command: list[str]
    component: str
    model: Path
    timeout_seconds: float
    safe_point_seconds: float


class ControlProcessFixture(unittest.TestCase):
    options: Options
    # The socket's directory below the temporary one, and the name under which the agent listens.
    socket_directory_name = "."
    socket_name = "control.sock"

    def setUp(self) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="koru é "))
        self.addCleanup(shutil.rmtree, self.directory)
        for digest in (OLD, NEW):
            (self.directory / digest).symlink_to(self.options.model.resolve())
        socket_path = self.directory / self.socket_directory_name / "control.sock"
        socket_path.parent.mkdir(exist_ok=True)
        self.agent = FakeAgent(
            socket_path.with_name(self.socket_name), self.options.timeout_seconds
        )
        self.addCleanup(self.agent.close)
        self.process = subprocess.Popen(
            [argument.replace("{socket}", str(socket_path)) for argument in self.options.command],
            env={**os.environ, "KORU_CONTROL_SOCKET": str(socket_path)},
            stdout=subprocess.DEVNULL,
        )
        self.addCleanup(self.process.wait)
        self.addCleanup(self.process.kill)
        self.agent.accept_connection()
        self.send_assignment()
        self.agent.wait_for_message("running", digest=OLD)

    def tearDown(self) -> None:
        self.process.terminate()
        self.agent.wait_for_message("detach")
        self.assertEqual(self.process.wait(self.options.timeout_seconds), 0, "the exit code")

    def get_attach_message(self) -> Message:
        """Return the first attach request of the current connection."""
        return next(message for message in self.agent.messages if message["type"] == "attach")

    def send_assignment(self, **fields: object) -> None:
        defaults = dict(fallback_digest=OLD, preload_digest=None, permit=None, revert_sequence=0)
        fields = {**defaults, "model_directory": str(self.directory), **fields}
        self.agent.send_message("assignment", **fields)

    def send_permit(self, grant_seconds: float, lease_seconds: float) -> None:
        """Permit the new model until deadlines that are relative to now."""
        now_millis = get_boot_time_millis() + self.clock_offset_millis
        permit = {
            "digest": NEW,
            "grant_deadline_millis": now_millis + int(grant_seconds * 1000),
            "lease_deadline_millis": now_millis + int(lease_seconds * 1000),
        }
        self.send_assignment(preload_digest=NEW, permit=permit)

    def preload_new_model(self) -> None:
        self.send_assignment(preload_digest=NEW)
        safe_point = self.agent.wait_for_message("safe_point", digest=NEW)
        now_millis = get_boot_time_millis()
        self.clock_offset_millis: int = safe_point.get("clock_millis", now_millis) - now_millis

    def activate_new_model(self) -> None:
        self.preload_new_model()
        self.send_permit(grant_seconds=self.options.timeout_seconds, lease_seconds=3600)
        self.agent.wait_for_message("running", digest=NEW)

    def assert_no_switch(self, digest: str) -> None:
        message = self.agent.find_message(self.options.safe_point_seconds, "running", digest=digest)
        self.assertIsNone(message, "the control process switched")
