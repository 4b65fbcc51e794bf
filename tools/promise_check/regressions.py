#!/usr/bin/env python3
"""Replays wrong results of the first release through the commands and endpoints that every release has.

Each test passes on this release and fails on that one, which KORU_LAUNCHER selects. Arguments go to unittest.
"""

import contextlib
import itertools
import json
import re
import select
import shutil
import socket
import socketserver
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.request
from datetime import datetime, timedelta, timezone
from pathlib import Path

from cluster import LAUNCHER, NODE_NAMES, reserve_port_blocks
from harness import PromiseCheck, compute_digest
from robot import Robot
from timing import require_condition, wait_until

INVENTORY_HEADER = "robot_id,site,hardware_revision,task\n"
HISTORY_HEADER = (
    "site,hardware_revision,task,start_time,duration_seconds,working_seconds,"
    "takeovers,stuck_events,safety_stops,pick_failures,pick_attempts\n"
)
SPEC_DEFAULTS = {"stages": [{"percent": 100}], "shadow": True, "allow_unwatched": True}
SWITCH_TIMEOUT_SECONDS = 20
OUTAGE_SECONDS = 125


class ClusterFixture(unittest.TestCase):
    """Gives each class a cluster, and each test sites, robots, models and a hardware revision of its own.

    In method arguments, "@" stands for the test's prefix. Robot @a is at site @a, which has the model @v1.
    """

    test_numbers = itertools.count()
    node_count = 1

    @classmethod
    def setUpClass(cls) -> None:
        cls.check = PromiseCheck(Path(tempfile.mkdtemp(prefix="koru-regressions-")), LAUNCHER, cls.node_count)
        cls.addClassCleanup(shutil.rmtree, cls.check.directory)
        cls.addClassCleanup(cls.check.run_koru, "cluster stop")
        cls.check.recover_cluster()
        cls.is_first_release = "feature_level" not in cls.check.read_resource("/cluster")
        cls.confirm_option = "" if cls.is_first_release else "--confirm"

    def setUp(self) -> None:
        self.prefix = f"t{next(self.test_numbers)}"
        # The first release gives new cohorts the latest --known-good model, and refuses another baseline for them.
        self.register_model("@v1", "--known-good" if self.is_first_release else "")
        self.run_koru(self.prepare_import("@a,@a,@,pick", "@b,@b,@,pick"))
        if not self.is_first_release:
            self.send_request("/models/@v1/baseline", {"hardware_revisions": ["@"]})
        require_condition("baseline", lambda: self.get_known_good_digest(site="@a") == self.get_digest("@v1"))

    def expand_names(self, text: str) -> str:
        return text.replace("@", self.prefix)

    def write_file(self, name: str, content: str) -> None:
        (self.check.directory / name).write_text(self.expand_names(content))

    def run_koru(self, arguments: str) -> str:
        return self.check.run_koru(self.expand_names(arguments))

    def try_koru(self, arguments: str) -> bool:
        try:
            self.run_koru(arguments)
            return True
        except subprocess.CalledProcessError:
            return False

    def send_request(self, path: str, body: dict | None = None) -> dict:
        call = self.check.client.send_request(
            self.expand_names(path), json.loads(self.expand_names(json.dumps(body))), timeout_seconds=30
        )
        if call.outcome != "ok":
            raise RuntimeError(f"{path}: {call.body}")
        return call.body

    def list_endpoints(self) -> list[str]:
        return re.findall(r"https://[\w.:-]+", (self.check.directory / ".koru/client.yaml").read_text())

    def create_token(self, role: str) -> str:
        """Return the secret of the token @token."""
        self.run_koru(f"token create @token --role {role} --secret-file @token")
        return (self.check.directory / self.expand_names("@token")).read_text().strip()

    def prepare_import(self, *rows: str) -> str:
        """Return the command that imports `rows`."""
        self.write_file("fleet.csv", INVENTORY_HEADER + "\n".join(rows))
        return "fleet import fleet.csv "

    def register_model(self, name: str, options: str = "") -> None:
        self.check.register_model(self.expand_names(name), options)

    def start_rollout(self, name: str, model: str = "", sites: tuple[str, ...] = ("@a", "@b"), **fields) -> None:
        """Without `model`, register one under the rollout's name."""
        if not model:
            self.register_model(name)
        spec = {**SPEC_DEFAULTS, "name": name, "model": model or name, "selector": {"sites": sites}, **fields}
        self.send_request("/rollouts", spec)

    def promote_model(self, name: str, model: str = "", sites: tuple[str, ...] = ("@a", "@b")) -> None:
        self.start_rollout(name, model, sites)
        self.run_koru(f"rollout advance {name} --override --reason test")

    def find_cohort(self, **attributes: str) -> dict:
        """Return an empty dictionary if no cohort matches."""
        expected = {key: self.expand_names(value) for key, value in attributes.items()}
        cohorts = self.send_request("/cohorts")["items"]
        return next((cohort for cohort in cohorts if expected.items() <= cohort.items()), {})

    def get_known_good_digest(self, **attributes: str) -> str | None:
        cohort = self.find_cohort(**attributes)
        return cohort["known_good_model"] if cohort else None

    def get_digest(self, model: str) -> str:
        return compute_digest(self.expand_names(model))

    def start_agent(self, directory_name: str) -> Robot:
        robot = Robot(LAUNCHER, self.check.directory / self.expand_names(directory_name))
        self.addCleanup(self.stop_robot, robot)
        return robot

    def start_robot(self, expected_model: str = "@v1") -> Robot:
        self.run_koru("agent enroll @a --installed-model @v1 --directory @a")
        robot = self.start_agent("@a")
        self.wait_for_known_good(robot, expected_model)
        return robot

    def stop_robot(self, robot: Robot) -> None:
        # The delay lets the agent save its state and send its status.
        time.sleep(3)
        robot.stop_reporting()
        robot.kill_agent()

    def wait_for_known_good(self, robot: Robot, model: str) -> None:
        digest = self.get_digest(model)
        require_condition(model, lambda: robot.get_fallback_digest() == robot.get_running_digest() == digest)

    def enters_model(self, robot: Robot, model: str, timeout_seconds: float = SWITCH_TIMEOUT_SECONDS) -> bool:
        return wait_until(lambda: robot.get_running_digest() == self.get_digest(model), timeout_seconds)

    def confirms_rollback(self, name: str) -> bool:
        return self.try_koru(f"rollout rollback {name} --wait --timeout-seconds 15")


class ImportTest(ClusterFixture):
    def test_respelled_task_does_not_get_the_first_model(self) -> None:
        self.promote_model("@v2")
        self.try_koru(self.prepare_import("@a,@a,@,Pick"))
        self.assertNotEqual(self.get_known_good_digest(site="@a", task="Pick"), self.get_digest("@v1"))

    def test_respelled_site_does_not_get_its_rolled_back_model(self) -> None:
        self.run_koru(self.prepare_import("@c,@c,@,pick"))
        self.promote_model("@v2", sites=("@a", "@b", "@c"))
        self.send_request("/rollouts/@v2/rollback", {"cohort_ids": [self.find_cohort(site="@a")["id"]]})
        self.try_koru(self.prepare_import("@a,@A,@,pick"))
        self.assertNotEqual(self.get_known_good_digest(site="@A"), self.get_digest("@v2"))

    def test_new_hardware_revision_keeps_its_installed_model(self) -> None:
        self.run_koru(self.prepare_import("@c,@a,@next,pick"))
        self.assertIsNone(self.get_known_good_digest(hardware_revision="@next"))

    def test_new_site_does_not_get_an_experiment(self) -> None:
        self.run_koru(self.prepare_import("@c,@c,@,pick"))
        self.promote_model("@experiment", sites=("@a",))
        self.promote_model("@v2", sites=("@b",))
        self.promote_model("@v2-c", "@v2", sites=("@c",))
        self.run_koru(self.prepare_import("@d,@d,@,pick"))
        self.assertEqual(self.get_known_good_digest(site="@d"), self.get_digest("@v2"))

    def test_truncated_replacement_is_refused(self) -> None:
        self.run_koru(self.prepare_import(*(f"@-{index},@a,@,pick" for index in range(1000))))
        self.assertFalse(self.try_koru(self.prepare_import("@a,@a,@,pick") + "--replace"))

    def test_misdated_history_row_is_refused(self) -> None:
        yesterday = (datetime.now(timezone.utc) - timedelta(days=1)).date()
        rows = [
            f"{site},@,pick,{day}T00:00:00Z,3600,3600,1,1,1,1,9\n"
            for site, day in (("@a", yesterday), ("@b", "2072-01-01"))
        ]
        self.write_file("history.csv", HISTORY_HEADER + "".join(rows))
        self.assertFalse(self.try_koru("fleet import-history history.csv"))


class DecisionTest(ClusterFixture):
    def test_rollbacks_of_a_release_and_its_downgrade_leave_a_model(self) -> None:
        self.promote_model("@v2")
        self.start_rollout("@downgrade", "@v1")
        self.run_koru("rollout rollback @downgrade")
        self.run_koru("rollout rollback @v2")
        self.assertEqual(self.get_known_good_digest(site="@a"), self.get_digest("@v1"))

    def test_recall_and_rollback_leave_a_model_unless_confirmed(self) -> None:
        self.promote_model("@v2")
        self.try_koru("model recall @v1")
        self.try_koru("rollout rollback @v2")
        self.assertIsNotNone(self.get_known_good_digest(site="@a"))

    def test_late_rollback_spares_a_later_rollout_of_the_model(self) -> None:
        self.promote_model("@v2")
        self.promote_model("@v3")
        self.start_rollout("@again", "@v2")
        self.run_koru("rollout rollback @v2")
        self.assertEqual(self.send_request("/rollouts/@again")["state"], "running")

    def test_cohort_that_copied_a_promotion_is_rolled_back_alone(self) -> None:
        self.promote_model("@v2")
        self.run_koru(self.prepare_import("@c,@c,@,pick"))
        self.try_koru(f"rollout rollback @v2 --cohort {self.find_cohort(site='@c')['id']}")
        self.assertEqual(self.get_known_good_digest(site="@c"), self.get_digest("@v1"))

    def test_recall_outlasts_33_rollbacks(self) -> None:
        robot = self.start_robot()
        for model in ("@v2", "@v3"):
            self.promote_model(model)
            self.wait_for_known_good(robot, model)
        self.stop_robot(robot)
        self.run_koru("model recall @v2")
        for index in range(32):
            self.start_rollout(f"@bad{index}")
            self.send_request(f"/rollouts/@bad{index}/rollback", {})
        self.run_koru("rollout rollback @v3")
        self.run_koru(f"model recall @v1 {self.confirm_option}")
        self.assertFalse(self.enters_model(self.start_agent("@a"), "@v2"))

    def test_retry_does_not_lift_the_revocation(self) -> None:
        self.promote_model("@v2")
        self.stop_robot(self.start_robot("@v2"))
        self.run_koru("rollout rollback @v2")
        self.run_koru("rollout retry @v2 --name @retry")
        robot = self.start_agent("@a")
        # Without a safe point, the robot requests no grant.
        robot.switch_blocked_until = float("inf")
        require_condition("assignment", robot.get_fallback_digest)
        self.assertTrue(
            wait_until(lambda: robot.get_fallback_digest() != self.get_digest("@v2"), SWITCH_TIMEOUT_SECONDS)
        )

    def test_robot_stores_the_next_fallback_after_a_recall(self) -> None:
        robot = self.start_robot()
        for model in ("@v2", "@v3", "@v4"):
            self.promote_model(model)
            self.wait_for_known_good(robot, model)
        self.run_koru("model recall @v3")
        time.sleep(SWITCH_TIMEOUT_SECONDS)
        self.assertTrue(robot.has_intact_model(self.get_digest("@v2")))

    def test_robot_does_not_boot_a_damaged_model(self) -> None:
        self.promote_model("@v2")
        robot = self.start_robot("@v2")
        self.stop_robot(robot)
        model_file = robot.get_model_file(self.get_digest("@v2"))
        model_file.chmod(0o644)
        model_file.write_text(self.expand_names("@v3"))
        self.wait_for_known_good(self.start_agent("@a"), "@v2")
        self.assertTrue(robot.has_intact_model(self.get_digest("@v2")))

    def start_rollout_before_freeze(self, stages: list[dict]) -> None:
        """Return once the window is active."""
        self.register_model("@v2")
        start = datetime.now(timezone.utc) + timedelta(seconds=10)
        window = {"time_zone": "UTC", "start": f"{start:%H:%M:%S}", "end": f"{start + timedelta(hours=1):%H:%M}"}
        self.start_rollout("@v2", "@v2", stages=stages, freeze_windows=[window])
        time.sleep(15)

    def test_robot_that_boots_in_a_freeze_window_keeps_its_model(self) -> None:
        self.stop_robot(self.start_robot())
        self.start_rollout_before_freeze([{"percent": 100}])
        self.assertFalse(self.enters_model(self.start_agent("@a"), "@v2"))

    def test_override_does_not_ignore_a_freeze_window(self) -> None:
        self.start_rollout_before_freeze([{"percent": 50}, {"percent": 100}])
        self.assertFalse(self.try_koru("rollout advance @v2 --override --reason test"))


class ConfirmationTest(ClusterFixture):
    def disconnect_robot_on_promoted_model(self) -> None:
        self.promote_model("@v2", sites=("@a",))
        self.stop_robot(self.start_robot("@v2"))

    def retire_robot(self) -> None:
        self.run_koru(self.prepare_import("@b,@b,@,pick") + f"--replace {self.confirm_option}")

    def test_retired_robot_prevents_the_confirmation(self) -> None:
        self.disconnect_robot_on_promoted_model()
        self.retire_robot()
        self.assertFalse(self.confirms_rollback("@v2"))

    def test_retired_robot_can_be_revoked(self) -> None:
        self.retire_robot()
        self.assertTrue(self.try_koru("fleet revoke @a"))

    def test_moved_robot_prevents_the_confirmation(self) -> None:
        self.disconnect_robot_on_promoted_model()
        self.run_koru(self.prepare_import("@a,@b,@,pick") + self.confirm_option)
        self.assertFalse(self.confirms_rollback("@v2"))

    def test_revoked_robot_is_not_awaited(self) -> None:
        self.disconnect_robot_on_promoted_model()
        self.run_koru("fleet revoke @a")
        self.assertTrue(self.confirms_rollback("@v2"))

    def test_second_agent_with_the_same_id_prevents_the_confirmation(self) -> None:
        self.disconnect_robot_on_promoted_model()
        shutil.copytree(
            *(self.check.directory / self.expand_names(name) for name in ("@a", "@copy")),
            ignore=shutil.ignore_patterns("control.sock*"),
        )
        robots = [self.start_agent(name) for name in ("@a", "@copy")]
        for robot in robots:
            self.wait_for_known_good(robot, "@v2")
        time.sleep(SWITCH_TIMEOUT_SECONDS * 2)
        self.stop_robot(robots[1])
        self.assertFalse(self.confirms_rollback("@v2"))

    def test_retry_prevents_the_confirmation_under_the_old_name(self) -> None:
        robot = self.start_robot()
        self.start_rollout("@v2", sites=("@a",))
        self.run_koru("rollout rollback @v2 --wait")
        self.run_koru("rollout retry @v2 --name @retry")
        self.run_koru("rollout advance @retry --override --reason test")
        self.wait_for_known_good(robot, "@v2")
        self.assertFalse(self.confirms_rollback("@v2"))

    def test_pilot_site_prevents_the_confirmation(self) -> None:
        self.promote_model("@v2", sites=("@a",))
        self.start_robot("@v2")
        self.start_rollout("@fleet", "@v2")
        self.assertFalse(self.confirms_rollback("@fleet"))

    def test_robot_that_is_out_of_service_prevents_the_confirmation(self) -> None:
        self.promote_model("@v2", sites=("@a",))
        robot = self.start_robot("@v2")
        for model in ("@v1", "@v2"):
            self.run_koru(f"model recall {model} {self.confirm_option}")
        require_condition("stop", lambda: robot.get_running_digest() is None)
        self.assertFalse(self.confirms_rollback("@v2"))

    def test_promotion_names_the_robots_that_lack_the_model(self) -> None:
        self.stop_robot(self.start_robot())
        self.promote_model("@v2", sites=("@a",))
        command = [LAUNCHER, "rollout", "watch", self.expand_names("@v2")]
        output = subprocess.check_output(command, cwd=self.check.directory, stderr=subprocess.STDOUT, text=True)
        self.assertIn("1 robot not switched", output)

    def test_gauge_counts_the_robots_of_an_old_rollback(self) -> None:
        self.disconnect_robot_on_promoted_model()
        self.run_koru("rollout rollback @v2")
        for index in range(10):
            self.start_rollout(f"@bad{index}", sites=("@b",))
            self.send_request(f"/rollouts/@bad{index}/rollback", {})
        directory = self.check.directory / ".koru"
        context = ssl.create_default_context(cafile=directory / "operator/node-ca.crt")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        opener.addheaders = [("Authorization", f"Bearer {(directory / 'admin.token').read_text().strip()}")]
        metrics = "".join(opener.open(f"{endpoint}/metrics").read().decode() for endpoint in self.list_endpoints())
        self.assertIn(self.expand_names("@v2"), re.findall(r'unreverted_robots\{rollout="(.*)"', metrics))


class InputTest(ClusterFixture):
    def write_spec(self, fields: str) -> None:
        self.register_model("@v2")
        defaults = "".join(f"{key}: {json.dumps(value)}\n" for key, value in SPEC_DEFAULTS.items())
        self.write_file("spec.yaml", f"name: @v2\nmodel: @v2\n{defaults}{fields}")

    def test_alias_stands_for_its_anchor(self) -> None:
        self.write_spec("selector: {sites: [&@b @a, *@b]}")
        self.run_koru("rollout start spec.yaml")
        self.assertIsNone(self.find_cohort(site="@b")["rollout"])

    def test_number_with_a_leading_zero_is_decimal(self) -> None:
        self.write_spec("selector: {sites: [@a]}\nseed: 0600")
        self.assertEqual(json.loads(self.run_koru("rollout plan spec.yaml --json"))["seed"], 600)

    def test_freeze_between_two_dates_is_not_nightly(self) -> None:
        start, end = (datetime.now(timezone.utc) + timedelta(hours=hours) for hours in (-22, 75))
        window = {"time_zone": "UTC", "start": f"{start:%Y-%m-%dT%H:%M}", "end": f"{end:%Y-%m-%dT%H:%M}"}
        self.write_spec(f"selector: {{sites: [@a]}}\nfreeze_windows: [{json.dumps(window)}]")
        self.try_koru("rollout start spec.yaml")
        self.assertEqual(self.find_cohort(site="@a")["desired_model"], self.get_digest("@v1"))

    def test_enroller_token_expires(self) -> None:
        self.create_token("enroller")
        expiries = {token["name"]: token.get("expires_at") for token in self.send_request("/tokens")["items"]}
        self.assertIsNotNone(expiries[self.expand_names("@token")])

    def test_enroller_token_does_not_replace_an_enrolled_key(self) -> None:
        self.create_token("enroller")
        command = f"agent enroll @a --token-file @token --endpoint {self.list_endpoints()[0]}"
        command += " --ca-certificate .koru/operator/node-ca.crt"
        self.run_koru(f"{command} --directory @a")
        self.assertFalse(self.try_koru(f"{command} --directory @copy"))

    def test_site_cache_refuses_a_revoked_robot(self) -> None:
        for name in ("@a", "@b"):
            self.run_koru(f"agent enroll {name} --directory {name}")
        base_port = next(reserve_port_blocks())
        arguments = self.expand_names(f"agent cache --directory @b --listen 127.0.0.1:{base_port}").split()
        cache = subprocess.Popen([LAUNCHER, *arguments], cwd=self.check.directory, stderr=subprocess.DEVNULL)
        self.addCleanup(cache.wait)
        self.addCleanup(cache.kill)
        require_condition("download", lambda: self.try_download(base_port + 2))
        self.run_koru("fleet revoke @a")
        self.assertTrue(wait_until(lambda: not self.try_download(base_port + 2), SWITCH_TIMEOUT_SECONDS))

    def try_download(self, port: int) -> bool:
        """Request @v1 with the certificate of robot @a."""
        credentials = self.check.directory / self.expand_names("@a/credentials")
        # A cache presents a robot's certificate, whose key usage OpenSSL accepts only from clients.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        context.load_cert_chain(credentials / "identity.crt", credentials / "identity.key")
        # A ModelChunkRequest with only its digest.
        request = b"\x0a\x40" + self.get_digest("@v1").encode()
        context.set_alpn_protocols(["koru/1"])
        try:
            with context.wrap_socket(socket.create_connection(("127.0.0.1", port), timeout=10)) as connection:
                connection.sendall(len(request).to_bytes(4, "big") + request)
                with connection.makefile("rb") as stream:
                    return self.expand_names("@v1").encode() in stream.read(int.from_bytes(stream.read(4), "big"))
        except ConnectionError:
            return False


class NodeTest(ClusterFixture):
    node_count = 3

    def test_promotion_does_not_undo_a_suspension(self) -> None:
        robot = self.start_robot()
        self.start_rollout("@v2")
        require_condition("activation", lambda: self.enters_model(robot, "@v2"))
        leader = self.check.recover_cluster()
        survivor = next(name for name in NODE_NAMES if name != leader)
        for name in set(NODE_NAMES) - {survivor}:
            self.check.stop_node(name)
        self.try_koru("rollout suspend @v2 --reason test")
        if not self.enters_model(robot, "@v1", timeout_seconds=60):
            raise TimeoutError("the suspension did not reach the robot")
        self.stop_robot(robot)
        self.check.stop_node(survivor)
        shutil.rmtree(self.check.get_node_directory(survivor) / "data")
        self.check.recover_cluster()
        self.try_koru("rollout advance @v2 --override --reason test")
        self.assertFalse(self.enters_model(self.start_agent("@a"), "@v2", timeout_seconds=40))

    def test_replacement_of_a_gateway_is_no_controller(self) -> None:
        ports = reserve_port_blocks()
        self.run_koru(f"node add gateway --roles gateway --host 127.0.0.1 --base-port {next(ports)}")
        self.run_koru(f"node replace gateway successor --host 127.0.0.1 --base-port {next(ports)}")
        nodes = {node["node"]["name"]: node["node"] for node in self.send_request("/cluster")["nodes"]}
        self.assertEqual(nodes["successor"]["roles"], ["gateway"])


class IsolatedNodeTest(ClusterFixture):
    node_count = 3

    def test_revoked_token_has_no_identity(self) -> None:
        secret = self.create_token("viewer")
        self.register_model("@v2")
        self.check.stop_node(NODE_NAMES[0])
        self.run_koru("token revoke @token")
        for name in NODE_NAMES[1:]:
            self.check.stop_node(name)
        self.check.start_node(NODE_NAMES[0])

        def is_accepted() -> bool:
            return self.check.client.send_request("/identity", token=secret).outcome == "ok"

        self.assertFalse(wait_until(is_accepted, SWITCH_TIMEOUT_SECONDS))


class RestoreTest(ClusterFixture):
    def test_rollback_covers_a_site_that_was_added_before_the_restore(self) -> None:
        self.promote_model("@v2")
        self.run_koru(self.prepare_import("@a,@c,@,pick"))
        robot = self.start_robot("@v2")
        self.run_koru("cluster backup backup")
        self.run_koru("cluster stop")
        self.run_koru(f"cluster restore backup --node-directory {self.check.get_node_directory(NODE_NAMES[0])}")
        self.run_koru("cluster start")
        self.run_koru("rollout rollback @v2")
        self.assertTrue(
            wait_until(lambda: robot.get_running_digest() != self.get_digest("@v2"), SWITCH_TIMEOUT_SECONDS * 2)
        )


class RobotLink(socketserver.ThreadingTCPServer):
    """Forwards one port of a gateway, except while `outage` is set."""

    daemon_threads = True

    def __init__(self, port: int, gateway_port: int, outage: threading.Event):
        super().__init__(("127.0.0.1", port), socketserver.BaseRequestHandler)
        self._gateway_port = gateway_port
        self._outage = outage
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request: socket.socket, client_address: tuple[str, int]) -> None:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self._gateway_port)) as gateway:
            destinations = {request: gateway, gateway: request}
            while not self._outage.is_set():
                for source in select.select(destinations, [], [], 0.1)[0]:
                    if not (content := source.recv(65536)):
                        return
                    destinations[source].sendall(content)


class OutageTest(ClusterFixture):
    def test_two_outages_of_a_robot_do_not_ban_a_model(self) -> None:
        base_port = next(reserve_port_blocks())
        gateway_base_port = int(self.list_endpoints()[0].rpartition(":")[2])
        outage = threading.Event()
        for offset in (1, 2):
            self.addCleanup(RobotLink(base_port + offset, gateway_base_port + offset, outage).shutdown)
        self.run_koru("agent enroll @a --directory @a")
        config = {"gateways": [f"127.0.0.1:{base_port}"], "installed_model": str(self.check.directory / "@v1")}
        self.write_file(
            self.expand_names("@a/agent.yaml"),
            json.dumps(config if self.is_first_release else {**config, "discover_nodes": False}),
        )
        robot = self.start_agent("@a")
        self.start_rollout("@v2")
        for _ in range(2):
            require_condition("activation", lambda: self.enters_model(robot, "@v2"))
            outage.set()
            time.sleep(OUTAGE_SECONDS)
            outage.clear()
        self.assertTrue(self.enters_model(robot, "@v2", timeout_seconds=90))


if __name__ == "__main__":
    unittest.main(verbosity=2)
