"""Installs the archives as the manual says, and runs their units under systemd."""

import re
import subprocess
import tempfile
from pathlib import Path

from harness import AGENT_ARCHIVE, GOOD_MODEL, KORU, REPOSITORY
from harness import RobotFixture, list_base_ports, run_command, run_koru, start_cluster

# The program that the hook starts must outlive the agent.
HOOKS = """
hooks:
  activate: [sh, -c, 'cp "$KORU_MODEL_PATH" active; setsid -f sleep 600']
  safe_stop: [touch, stopped]
"""


def setUpModule() -> None:
    start_cluster()
    Path.cwd().chmod(0o755)


def read_shell_block(page: str, first_words: str) -> str:
    match = re.search(rf"```sh\n *({first_words}.*?)```", (REPOSITORY / "docs" / page).read_text(), re.DOTALL)
    assert match, f"{page} has no block that starts with {first_words}"
    return match[1]


class SystemdTest(RobotFixture):
    def setUp(self) -> None:
        super().setUp()
        self.agent_log = Path("units.log")
        self.agent_log.write_text("")
        mount_point = run_command("findmnt", "--first-only", "-n", "-t", "cgroup2", "-o", "target").strip()
        control_group = tempfile.mkdtemp(prefix="koru-test-", dir=mount_point)
        self.addCleanup(self.wait_until, lambda: try_delete_control_group(control_group))
        launcher = self.start_process(Path("systemd.log"), Path(__file__).with_name("boot-systemd"), control_group)
        children_file = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children")
        self.wait_until(children_file.read_text)
        process_id = children_file.read_text().strip()
        self.wait_until(Path(f"/proc/{process_id}/root/run/systemd/private").exists)
        self.wait_until(lambda: Path(f"/proc/{process_id}/comm").read_text() == "systemd\n")
        self.prefix = ("nsenter", "--all", "--target", process_id, "env", "-C", str(Path.cwd()))

    def run_script(self, script: str) -> str:
        return run_command(*self.prefix, "bash", "-ec", f"trap 'cat units.log' ERR\n{script}")

    def get_property(self, unit: str, name: str) -> str:
        return self.run_script(f"systemctl show --value --property {name} {unit}").strip()

    def test_frozen_agent_is_restarted_and_its_robot_reverts_and_keeps_running(self) -> None:
        run_koru("token create robots --role enroller --secret-file enroller.token")
        run_command("cp", AGENT_ARCHIVE, ".koru/operator/node-ca.crt", ".")
        self.run_script("chmod a+r enroller.token node-ca.crt; install -D good /opt/robot/model.bin")
        script = read_shell_block("agent.md", "tar").replace("ROBOT_ID", self.robot_id)
        for index, port in enumerate(list_base_ports()):
            script = script.replace(f"NODE{index + 1}:PORT", f"127.0.0.1:{port}")
        self.assertIn("Condition:", self.run_script(script))
        self.directory = Path(f"/proc/{self.prefix[3]}/root/var/lib/koru-agent")
        self.append_config(HOOKS)
        self.run_script("systemctl restart koru-agent")
        self.start_picker()
        self.wait_for_text(self.directory / "active", self.start_rollout())
        program_ids = self.run_script("pgrep -x sleep").split()
        # An agent that sent no notification would be killed meanwhile.
        self.run_script("sleep 35")
        self.assertEqual(self.get_property("koru-agent", "NRestarts"), "0")

        self.run_script("systemctl kill --kill-whom=main --signal=STOP koru-agent")
        run_koru(f"rollout rollback {self.robot_id}")

        self.wait_for_text(self.directory / "active", GOOD_MODEL)
        self.wait_until(lambda: self.get_property("koru-agent", "NRestarts") == "1")
        run_koru(f"rollout rollback {self.robot_id} --wait")
        self.run_script("systemctl stop koru-agent")
        self.assertEqual(self.get_property("koru-agent", "Result"), "success")
        self.assertLessEqual(set(program_ids), set(self.run_script("pgrep -x sleep").split()))

    def test_server_rejoins_after_a_crash_and_stops_cleanly(self) -> None:
        run_koru("cluster stop")
        run_command("cp", "-a", ".koru/nodes/node-1", "koru1")
        for name in ("node-2", "node-3"):
            self.start_process(Path(f"{name}.log"), KORU, "server", "--node-directory", f".koru/nodes/{name}")
        self.run_script(f"tar -C /opt -xf {REPOSITORY}/koru-cli/target/koru.tar.gz")
        self.run_script(read_shell_block("operations.md", "useradd"))
        self.wait_for_server()

        self.run_script("systemctl kill --signal=KILL koru-server")

        self.wait_until(lambda: self.get_property("koru-server", "NRestarts") == "1")
        self.wait_for_server()
        self.run_script("systemctl stop koru-server")
        self.assertEqual(self.get_property("koru-server", "Result"), "success")

    def wait_for_server(self) -> None:
        url = f"https://127.0.0.1:{list_base_ports()[0]}/startupz"
        command = ("curl", "-sf", "--cacert", ".koru/operator/node-ca.crt", url)
        self.wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0)


def try_delete_control_group(directory: str) -> bool:
    return subprocess.run(["find", directory, "-type", "d", "-delete"], capture_output=True).returncode == 0
