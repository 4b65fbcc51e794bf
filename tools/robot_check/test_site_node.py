"""A site node and its robots behind a proxy, which stands for the uplink. A stopped proxy drops all traffic silently.

KORU_SITE_ROBOT_COUNT sets the number of robots, and makes the test reboot them all and wait for the probes' verdicts.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import (
    GOOD_MODEL,
    KORU,
    REPOSITORY,
    RobotFixture,
    create_clock_prefix,
    run_command,
    run_koru,
    start_cluster,
)

ROBOT_COUNT = int(os.environ.get("KORU_SITE_ROBOT_COUNT", "6"))
WAITS_FOR_VERDICTS = "KORU_SITE_ROBOT_COUNT" in os.environ
ROLLBACK_SECONDS = 1800
# The robots have no events, so their returns need long to refute a rise.
CLEAR_SECONDS = 3600
PROXY = {"https_proxy": "http://127.0.0.1:3128", "no_proxy": ""}
NODE = "site-node"
MODEL = "promoted"


def setUpModule() -> None:
    start_cluster()


class SiteNodeTest(RobotFixture):
    def test_holds_a_good_model_on_command_and_a_flooding_one_by_itself(self) -> None:
        self.start_site()
        self.promote_site_model()

        self.hold_site_on_command()
        run_koru(f"robot release --site {self.robot_id} --reason test")
        self.wait_for_return("return after the release")
        if WAITS_FOR_VERDICTS:
            self.hold_site_on_command()
            self.wait_for_verdict({"probe_clear"}, time.monotonic(), CLEAR_SECONDS)
            self.wait_for_return("return without an operator")

        self.proxy.send_signal(signal.SIGSTOP)
        self.wait_until(lambda: self.get_node_status()["uplink_down"])
        self.node.kill()
        self.node.wait()
        Path("flood").touch()
        onset = time.monotonic()
        self.start_node()
        self.wait_for_models(GOOD_MODEL, "flood, with a restart of the node", onset)
        self.assertIn(
            "koru_site_holds 1\n", run_command("curl", "--silent", "--noproxy", "*", "http://127.0.0.1:7400/metrics")
        )

        self.node.kill()
        rebooted_names = self.robot_names if WAITS_FOR_VERDICTS else self.robot_names[:4]
        for name in rebooted_names:
            self.reboot_robot(name)
            self.wait_for_text(Path(f"{name}-control.log"), "running {")
        self.assertFalse([name for name in rebooted_names if MODEL in Path(f"{name}-control.log").read_text()])

        probe_count = self.list_decision_kinds().count("probe_start")
        page_count = self.list_decision_kinds().count("page")
        self.proxy.send_signal(signal.SIGCONT)
        reconnection = time.monotonic()
        self.wait_until(lambda: self.list_decision_kinds().count("page") > page_count)
        print(f"page: {time.monotonic() - reconnection:.1f} s after the uplink returned")
        self.wait_until(lambda: self.list_decision_kinds().count("probe_start") > probe_count)
        print(f"probe: {time.monotonic() - reconnection:.1f} s after the uplink returned")
        if WAITS_FOR_VERDICTS:
            self.wait_for_verdict({"rollback", "cohort_rollback"}, reconnection, ROLLBACK_SECONDS)
            self.wait_for_models(GOOD_MODEL, "rollback")
        print(run_koru(f"rollout history {MODEL}"))

    def hold_site_on_command(self) -> None:
        """Return once the uplink is up again, and the hold has paged and started a probe."""
        decision_count = len(self.list_decision_kinds())
        self.proxy.send_signal(signal.SIGSTOP)
        output = run_koru(f"site revert --directory {NODE} --reason noise")
        self.assertIn(f"keeps {ROBOT_COUNT} robots off {MODEL}", output)
        self.wait_for_models(GOOD_MODEL, "command")
        self.wait_until(lambda: self.get_node_status()["uplink_down"])
        self.proxy.send_signal(signal.SIGCONT)
        self.wait_until(lambda: {"page", "probe_start"} <= set(self.list_decision_kinds()[decision_count:]))
        self.wait_until(lambda: json.loads(run_koru("robot holds --json"))["robot_count"] == ROBOT_COUNT)

    def wait_for_return(self, label: str) -> None:
        self.wait_for_models(MODEL, label)
        self.wait_until(lambda: not self.get_node_status()["holds"])
        for name in self.robot_names:
            self.assertTrue(Path(f"{name}-control.log").read_text().endswith(f"running {MODEL}\n"), name)

    def wait_for_verdict(self, expected_kinds: set[str], reconnection: float, timeout_seconds: float) -> None:
        while not expected_kinds & set(self.list_decision_kinds()):
            if time.monotonic() - reconnection > timeout_seconds:
                self.fail(run_koru(f"rollout explain {MODEL}"))
            time.sleep(10)
        print(f"{min(expected_kinds)}: {time.monotonic() - reconnection:.0f} s after the uplink returned", flush=True)

    def start_site(self) -> None:
        Path("proxy.conf").write_text("Listen 127.0.0.1\nPort 3128\nMaxClients 1000\nLogLevel Error\n")
        self.proxy = self.start_process(Path("proxy.log"), "tinyproxy", "-d", "-c", "proxy.conf")
        self.robot_names = [self.robot_id, *(f"member-{index}" for index in range(1, ROBOT_COUNT))]
        self.enroll_robot()
        self.enroll_site_members([NODE, *self.robot_names[1:]], "")
        self.start_node()
        self.wait_until(lambda: "koru site trust" in "".join(self.get_node_status()["problems"]))
        run_koru(f"site trust {NODE} {self.get_node_status()['key_digest']} --address 127.0.0.1:7400")
        self.robot_processes: dict[str, list[subprocess.Popen[bytes]]] = {}
        for name in self.robot_names:
            self.reboot_robot(name)
        self.wait_until(lambda: self.get_node_status()["connected_robot_count"] == ROBOT_COUNT)

    def start_node(self) -> None:
        """Its clock is past the expiry of every robot's certificate."""
        options = ("--directory", NODE, "--listen", "127.0.0.1:7400", "--metrics", "127.0.0.1:7400")
        log = Path(f"{NODE}.log")
        self.node = self.start_process(log, *create_clock_prefix("+400d"), KORU, "site", "run", *options, **PROXY)
        self.wait_for_text(log, "site node listens on")

    def reboot_robot(self, name: str) -> None:
        for process in self.robot_processes.get(name, []):
            process.kill()
            process.wait()
        log = Path(f"{name}.log")
        agent = self.start_process(log, KORU, "agent", "--directory", name, **PROXY)
        self.wait_for_text(log, "listens on")
        command = ("python3", "-B", Path(__file__).with_name("site_control.py"), name)
        control = self.start_process(
            Path(f"{name}-control.log"), *command, PYTHONPATH=str(REPOSITORY / "clients/python")
        )
        self.robot_processes[name] = [agent, control]

    def promote_site_model(self) -> None:
        Path("model").write_text(MODEL)
        run_koru(f"model register model --name {MODEL}")
        stages = [{"percent": 100, "min_soak_seconds": 3600}]
        spec = {"name": MODEL, "model": MODEL, "selector": {"sites": [self.robot_id]}, "stages": stages}
        Path("rollout.yaml").write_text(json.dumps(spec))
        run_koru("rollout start rollout.yaml")
        self.wait_for_models(MODEL, "rollout")
        run_koru(f"rollout advance {MODEL} --override --reason test")
        self.wait_until(lambda: self.get_node_status()["watched_models"] == [MODEL])
        self.wait_until(
            lambda: any(NODE in line and "127.0.0.1:7400" in line for line in run_koru("cluster status").splitlines())
        )

    def get_node_status(self) -> dict[str, Any]:
        return dict(json.loads(run_koru(f"site status --json --directory {NODE}"))["node"])

    def list_decision_kinds(self) -> list[str]:
        history = json.loads(run_koru(f"rollout history {MODEL} --json"))
        return [decision["kind"] for decision in history["items"]]

    def wait_for_models(self, model: str, label: str, start: float | None = None) -> None:
        start = start or time.monotonic()
        for name in self.robot_names:
            self.picker_log = Path(f"{name}-control.log")
            self.wait_for_running_model(model)
        print(f"{label}: all {ROBOT_COUNT} robots had switched after {time.monotonic() - start:.1f} s")
