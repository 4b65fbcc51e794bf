import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness import KORU, RobotFixture, list_base_ports, run_koru, start_cluster

BALANCER_PORT = 9999
BALANCER_CONFIG = f"""
global
  maxconn 100
listen api
  mode tcp
  bind 127.0.0.1:{BALANCER_PORT}
  option httpchk GET /readyz
  timeout connect 2s
  timeout client 1m
  timeout server 1m
  default-server check check-ssl verify none inter 250ms fall 1 rise 1
"""


def setUpModule() -> None:
    start_cluster()


class ClusterLossTest(RobotFixture):
    """Each test starts with a robot that runs a promoted model, which no lease can take away."""

    def setUp(self) -> None:
        super().setUp()
        self.addCleanup(run_koru, "cluster start")
        self.enroll_robot()
        self.start_agent()
        self.start_picker()
        self.promote_model()

    def restart_alone(self, node_name: str) -> subprocess.Popen[bytes]:
        run_koru("cluster stop")
        log = Path(f"{node_name}.log")
        node = self.start_process(log, KORU, "server", "--node-directory", f".koru/nodes/{node_name}")
        self.wait_for_text(log, "is listening")
        self.wait_until(lambda: bool(self.get_status()["gateway"]))
        return node

    def revert_without_majority(self, command: str) -> None:
        start_time = time.monotonic()
        log = Path("revert.log")
        process = self.start_process(log, KORU, *command.split())
        self.wait_for_gain("2.0")
        print(f"reverted {time.monotonic() - start_time:.2f} s after the start of 'koru {command}'", file=sys.stderr)
        self.assertEqual(process.wait(), 7, log.read_text())
        self.assertIn("reverting, not yet saved", log.read_text())

    def wait_for_saved_rollback(self) -> None:
        self.wait_until(lambda: '"state" : "rolled_back"' in run_koru(f"rollout status {self.robot_id} --json"))

    def test_recalls_through_a_load_balancer_and_one_restarted_node(self) -> None:
        servers = "".join(f"  server s{port} 127.0.0.1:{port}\n" for port in list_base_ports())
        Path("haproxy.cfg").write_text(BALANCER_CONFIG + servers)
        self.start_process(Path("haproxy.log"), "haproxy", "-db", "-f", "haproxy.cfg")
        node = self.restart_alone("node-2")
        self.wait_for_text(Path("haproxy.log"), "is UP")

        self.revert_without_majority(
            f"model recall {self.robot_id} --confirm --endpoint https://127.0.0.1:{BALANCER_PORT}"
        )

        node.kill()
        node.wait()
        run_koru("cluster start")
        self.wait_for_saved_rollback()

    def test_robot_returns_an_order_whose_only_node_lost_its_disk(self) -> None:
        node = self.restart_alone("node-3")

        self.revert_without_majority(f"rollout rollback {self.robot_id}")

        node.kill()
        node.wait()
        shutil.rmtree(".koru/nodes/node-3/data")
        run_koru("cluster start")
        self.wait_for_saved_rollback()

    # This test runs last, because a rebuild clears every cohort's known-good model.
    def test_servers_rebuilt_from_a_backup_control_the_robot(self) -> None:
        run_koru("cluster backup koru.backup")
        run_koru("cluster stop")
        shutil.rmtree(".koru/nodes")

        run_koru("cluster rebuild koru.backup")
        run_koru("cluster start")

        self.wait_until(lambda: bool(self.get_status()["gateway"]))
        self.wait_for_gain("2.1")
        run_koru(f"rollout rollback {self.robot_id} --wait")
        self.wait_for_gain("2.0")
