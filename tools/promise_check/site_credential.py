#!/usr/bin/env python3
"""Checks that the keys of a site node can hold their own site and do nothing else, on a local cluster of each release.

Each of two sites has an agent of this tree and one of the previous release. Each refusal has a control with a
genuine key.

Usage: site_credential.py LAUNCHER_OF_THE_PREVIOUS_RELEASE
"""

import contextlib
import json
import os
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from cluster import LAUNCHER, reserve_port_blocks
from harness import PromiseCheck, compute_digest, run_check
from timing import require_condition, wait_until

MODEL = "release"
DIGEST = compute_digest(MODEL)
FLEET = {f"{site}-{release}": (site, "pick") for site in ("own", "other") for release in ("new", "old")}
NODES = {"own-node": ("own", "pick"), "other-node": ("other", "pick")}
LIBRARIES = Path(os.environ.get("KORU_LIBRARY_DIRECTORY", LAUNCHER.parent / "koru-cli/target/lib"))
MACHINE_PORTS = {"accepted machine ROBOT", "accepted machine ROBOT_MODELS"}
# Several of the periods in which robots and gateways repeat holds and orders.
SETTLE_SECONDS = 10


def create_no_events(report_index: int, running_digest: str | None) -> dict[str, int]:
    return {}


def run_site_command(check: PromiseCheck, arguments: str) -> str:
    return subprocess.check_output([LAUNCHER, "site", *arguments.split()], cwd=check.directory, text=True)


@contextlib.contextmanager
def run_site_node(check: PromiseCheck, name: str, port: int) -> Iterator[str]:
    """Yield the digest of its key."""
    log_file = check.directory / f"{name}-{port}.log"
    with log_file.open("w") as log:
        command = [LAUNCHER, "site", "run", "--directory", name, "--listen", f"127.0.0.1:{port}"]
        node = subprocess.Popen(command, cwd=check.directory, stdout=log, stderr=log)
    try:
        require_condition(f"start of {name}", lambda: "site node listens on" in log_file.read_text())
        yield read_node_status(check, name)["key_digest"]
    finally:
        node.kill()
        node.wait()


def read_node_status(check: PromiseCheck, name: str) -> dict:
    return json.loads(run_site_command(check, f"status --json --directory {name}"))["node"]


def expect_held_robots(check: PromiseCheck, step: str, expected_names: set[str]) -> None:
    def list_held_robots() -> set[str]:
        return {robot.name for robot in check.robots if robot.get_running_digest() != DIGEST}

    wait_until(lambda: list_held_robots() == expected_names, 30)
    wait_until(lambda: list_held_robots() != expected_names, SETTLE_SECONDS)
    print(f"{step}: off the model are {sorted(list_held_robots())}", flush=True)
    if list_held_robots() != expected_names:
        check.add_violation(f"{step}: expected {sorted(expected_names)} off the model")


def run_probe(check: PromiseCheck, *node_directory: Path) -> set[str]:
    base_port = json.loads((check.directory / "nodes.yaml").read_text())["nodes"][0]["base_port"]
    source = Path(__file__).with_name("SiteCredentialProbe.java")
    command = ["java", "-cp", f"{LIBRARIES}/*", source, str(base_port), "own-node", DIGEST, *node_directory]
    lines = subprocess.check_output(command, cwd=check.directory, text=True).splitlines()
    return {line for line in lines if line.startswith("accepted")}


def count_handshakes(check: PromiseCheck, robot_name: str, identity: Path) -> tuple[int, int]:
    """Give a robot a proxy that answers as every gateway. Return the completed and the refused handshakes."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(identity.with_suffix(".crt"), identity.with_suffix(".key"))
    context.set_alpn_protocols(["koru/1"])
    outcomes: list[bool] = []

    def answer_connections(server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                with server.accept()[0] as connection:
                    connection.settimeout(5)
                    try:
                        connection.recv(4096)
                        connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                        with context.wrap_socket(connection, server_side=True) as session:
                            outcomes.append(bool(session.recv(1)))
                    except OSError:
                        outcomes.append(False)

    robot = next(robot for robot in check.robots if robot.name == robot_name)
    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=answer_connections, args=(server,), daemon=True).start()
        proxy = f"http://127.0.0.1:{server.getsockname()[1]}"
        robot.environment = os.environ | {"https_proxy": proxy, "no_proxy": "", "NO_PROXY": ""}
        robot.restart_agent()
        require_condition("handshakes", lambda: len(outcomes) >= 6)
    robot.environment = None
    robot.restart_agent()
    return outcomes.count(True), outcomes.count(False)


def check_false_gateways(check: PromiseCheck) -> None:
    genuine = check.get_node_directory("node-1") / "credentials/identity"
    for name in ("other-new", "other-old"):
        for identity in (
            check.directory / "own-node/false-node",
            check.directory / "own-node/credentials/identity",
            genuine,
        ):
            accepted_count, refused_count = count_handshakes(check, name, identity)
            print(f"{name}: {accepted_count} sessions and {refused_count} refusals of {identity}")
            if bool(accepted_count) != (identity == genuine):
                check.add_violation(f"{name} had {accepted_count} sessions with {identity}")


def check_holds(check: PromiseCheck) -> None:
    """The own site's node also listens at the address that the other site's robots trust."""
    own_port, other_port = (port for port, _ in zip(reserve_port_blocks(), NODES))
    for name, port in (("other-node", other_port), ("own-node", own_port)):
        with run_site_node(check, name, port) as key_digest:
            check.run_koru(f"site trust {name} {key_digest} --address 127.0.0.1:{port}")
            require_condition("a robot at the node", lambda: read_node_status(check, name)["connected_robot_count"])
            if name == "own-node":
                run_site_command(check, f"revert --directory {name} --model {MODEL} --reason check")
                expect_held_robots(check, "A hold at its own address", {"own-new"})
    with run_site_node(check, "own-node", other_port):
        expect_held_robots(check, "A hold at the other site's address", {"own-new"})
    check.run_koru("site revoke own-node")
    check.run_koru("robot release --site own")
    with run_site_node(check, "own-node", own_port):
        subprocess.run(
            [LAUNCHER, "site", "revert", "--directory", "own-node", "--reason", "again"], cwd=check.directory
        )
        expect_held_robots(check, "A hold after the revocation", set())


def check_credential(previous_launcher: Path, check: PromiseCheck) -> None:
    for robot in check.robots:
        robot.launcher = previous_launcher if robot.name.endswith("old") else LAUNCHER
        robot.restart_agent()
    check.import_fleet(FLEET | NODES)
    for name in NODES:
        check.run_koru(f"agent enroll {name} --installed-model good --directory {name}")
    check.start_rollout(MODEL, len(FLEET))
    check.promote_rollout(MODEL, check.robots)
    if check.launcher == LAUNCHER:
        check_holds(check)
    else:
        with run_site_node(check, "own-node", next(reserve_port_blocks())):
            subprocess.run(
                [LAUNCHER, "site", "revert", "--directory", "own-node", "--reason", "check"], cwd=check.directory
            )
            expect_held_robots(check, "A hold without a registered key", set())

    decision_count = len(check.read_resource("/decisions")["items"])
    accepted = run_probe(check)
    print(f"The server has {sorted(accepted)}")
    if accepted != MACHINE_PORTS:
        check.add_violation(f"expected only {sorted(MACHINE_PORTS)}")
    expect_held_robots(check, "Orders signed with the site's keys", set())
    if len(check.read_resource("/decisions")["items"]) != decision_count:
        check.add_violation("an order signed with the site's keys has led to a decision")
    check_false_gateways(check)

    time.sleep(SETTLE_SECONDS)
    if "accepted node CONTROLLER" not in run_probe(check, check.get_node_directory("node-1")):
        check.add_violation("the control has failed: the server refused a node's identity")
    expect_held_robots(check, "The control, signed with a node's key", set(FLEET))


if __name__ == "__main__":
    previous = Path(sys.argv[1]).resolve()
    script = partial(check_credential, previous)
    sys.exit(max(run_check(launcher, script, FLEET, create_no_events) for launcher in (LAUNCHER, previous)))
