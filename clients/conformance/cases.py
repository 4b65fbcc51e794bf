"""The rules that a control process must follow."""

import contextlib
import os
import time
from pathlib import Path

from fixture import NEW, OLD, OTHER, ControlProcessFixture


def count_open_files(process_id: int, path: Path) -> int:
    """Return how often a process and its descendants have opened path."""
    directory = Path(f"/proc/{process_id}")
    count = 0
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        count += sum(os.path.realpath(link) == str(path) for link in (directory / "fd").iterdir())
        for children_file in directory.glob("task/*/children"):
            child_ids = map(int, children_file.read_text().split())
            count += sum(count_open_files(child_id, path) for child_id in child_ids)
    return count


class AssignmentTest(ControlProcessFixture):
    def test_preloaded_model_does_not_run_without_a_permit(self) -> None:
        self.preload_new_model()
        self.assert_no_switch(NEW)

    def test_expired_grant_is_not_used_and_is_requested_again(self) -> None:
        self.preload_new_model()
        self.send_permit(grant_seconds=-1, lease_seconds=3600)
        self.assert_no_switch(NEW)
        self.agent.wait_for_message("safe_point", digest=NEW)

    def test_running_model_outlasts_the_grant_deadline(self) -> None:
        self.activate_new_model()
        self.send_permit(grant_seconds=-1, lease_seconds=3600)
        self.assert_no_switch(OLD)

    def test_reverts_at_the_lease_deadline_while_the_agent_is_frozen(self) -> None:
        self.activate_new_model()
        self.send_permit(grant_seconds=-1, lease_seconds=1)
        self.agent.wait_for_message("running", digest=OLD)

    def test_reverts_and_confirms_when_the_permit_is_withdrawn(self) -> None:
        self.activate_new_model()
        self.send_assignment(revert_sequence=1)
        self.agent.wait_for_message("running", digest=OLD, revert_sequence=1)

    def test_confirms_a_withdrawal_that_needs_no_switch(self) -> None:
        self.send_assignment(revert_sequence=1, field_of_a_later_version=True)
        self.agent.wait_for_message("running", digest=OLD, revert_sequence=1)

    def test_reverts_when_the_socket_closes(self) -> None:
        self.activate_new_model()
        self.agent.accept_connection()
        self.agent.wait_for_message("running", digest=OLD)

    def test_leaves_service_without_a_fallback_and_returns(self) -> None:
        self.send_assignment(fallback_digest=None, revert_sequence=1)
        self.agent.send_message("safe_stop", reason="the robot has no valid model")
        self.agent.wait_for_message("running", digest=None, revert_sequence=1)
        self.send_assignment(fallback_digest=NEW, revert_sequence=1)
        self.agent.wait_for_message("running", digest=NEW)

    def test_reports_a_failed_load_and_keeps_its_model(self) -> None:
        self.send_assignment(preload_digest=OTHER)
        self.agent.wait_for_message("failed", digest=OTHER)
        self.send_assignment(revert_sequence=1)
        self.assertEqual(self.agent.wait_for_message("running", revert_sequence=1)["digest"], OLD)

    def test_returns_to_the_retained_model_without_reading_its_file(self) -> None:
        if self.get_attach_message()["version"] == 1:
            self.skipTest("version 1 has no retained model")
        self.activate_new_model()
        self.send_assignment(fallback_digest=NEW, retained_digest=OLD, revert_sequence=1)
        self.assert_no_switch(OLD)
        (self.directory / OLD).unlink()
        self.send_assignment(revert_sequence=2)
        self.agent.wait_for_message("running", digest=OLD, revert_sequence=2)


class ConnectionTest(ControlProcessFixture):
    def test_attaches_again_after_a_refusal(self) -> None:
        self.agent.accept_connection()
        self.agent.send_message("error", message="a control process is already attached")
        self.agent.wait_for_message("attach")

    def test_every_attach_names_the_component(self) -> None:
        attach_messages = [self.get_attach_message()]
        self.agent.accept_connection()
        attach_messages.append(self.get_attach_message())
        self.agent.send_message("error", message="a control process is already attached")
        attach_messages.append(self.agent.wait_for_message("attach"))
        components = {message.get("component", "main") for message in attach_messages}
        self.assertEqual(components, {self.options.component})

    def test_names_the_running_model_only_to_an_agent_that_accepts_it(self) -> None:
        self.activate_new_model()
        self.assertNotIn("digest", self.agent.wait_for_message("report"))
        if not any(message["type"] == "identify" for message in self.agent.messages):
            self.skipTest("the control process does not identify itself")
        self.agent.send_message("identified", accepts_digests=True)
        self.assertGreaterEqual(
            self.agent.wait_for_message("report", digest=NEW)["running_millis"], 0
        )
        self.send_assignment(revert_sequence=1)
        self.agent.wait_for_message("report", digest=OLD)

    def test_declares_unconfirmed_reports_as_a_gap(self) -> None:
        if not all([self.agent.wait_for_message("report").get("confirm") for _ in range(3)]):
            self.skipTest("the control process requests no confirmations")
        report_count = sum(message["type"] == "report" for message in self.agent.messages)
        self.agent.accept_connection()
        gaps = [message for message in self.agent.messages if message["type"] == "gap"]
        gap = gaps[0] if gaps else self.agent.wait_for_message("gap")
        self.assertGreaterEqual(gap["report_count"], report_count)


class SocketPathTest(ControlProcessFixture):
    socket_directory_name = "d" * 120
    socket_name = "control.sock.fallback"

    def test_finds_the_agent_of_a_deep_and_read_only_directory(self) -> None:
        self.activate_new_model()


class BlockedLoadTest(ControlProcessFixture):
    """A named pipe stands in for the model file, so that its load blocks."""

    def setUp(self) -> None:
        super().setUp()
        self.pipe_path = self.directory / OTHER
        os.mkfifo(self.pipe_path)
        self.pipe = self.pipe_path.open("r+b", buffering=0)
        self.addCleanup(self.pipe.close)
        self.send_assignment(preload_digest=OTHER)
        deadline = time.monotonic() + self.options.timeout_seconds
        while self.count_loads() == 0:
            self.assertLess(time.monotonic(), deadline, "the model file was not opened")
            time.sleep(0.02)

    def tearDown(self) -> None:
        self.pipe.close()
        super().tearDown()

    def count_loads(self) -> int:
        return count_open_files(self.process.pid, self.pipe_path.resolve())

    def test_agent_restart_does_not_start_a_second_load(self) -> None:
        self.agent.accept_connection()
        self.send_assignment(preload_digest=OTHER, revert_sequence=1)
        self.agent.wait_for_message("running", revert_sequence=1)
        self.assert_no_switch(OTHER)
        self.assertEqual(self.count_loads(), 1)

    def test_third_model_waits_for_an_abandoned_load(self) -> None:
        self.send_assignment(preload_digest=NEW)
        self.assertIsNone(self.agent.find_message(self.options.safe_point_seconds, "safe_point"))
        self.pipe.close()
        self.agent.wait_for_message("safe_point", digest=NEW)

    def test_recall_does_not_wait_for_the_load(self) -> None:
        self.send_assignment(fallback_digest=NEW, revert_sequence=1)
        self.agent.wait_for_message("running", digest=NEW, revert_sequence=1)
