"""Three server processes on loopback, and the faults that they can suffer."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

from client import Client
from timing import require_condition

LAUNCHER = Path(os.environ.get("KORU_LAUNCHER", Path(__file__).parents[2] / "koru")).resolve()
NODE_NAMES = ["node-1", "node-2", "node-3"]


def reserve_ports(base_port: int) -> bool:
    """Reserve a free block of 10 ports until this process exits, with a UDP socket on base_port as FreePorts does."""
    try:
        for port in range(base_port, base_port + 10):
            socket.create_server(("127.0.0.1", port)).close()
        with socket.socket(type=socket.SOCK_DGRAM) as reservation:
            reservation.bind(("127.0.0.1", base_port))
            reservation.detach()
        return True
    except OSError:
        return False


def reserve_port_blocks() -> Iterator[int]:
    """Yield base ports. By default they are above those that `cluster init` selects, and below the ephemeral range."""
    first_port, last_port = map(int, os.environ.get("KORU_PORT_RANGE", "16000-31999").split("-"))
    blocks = range(first_port, last_port, 10)
    return filter(reserve_ports, random.SystemRandom().sample(blocks, len(blocks)))


def write_nodes_file(nodes_file: Path, node_count: int = len(NODE_NAMES)) -> None:
    nodes = [
        {"name": name, "host": "127.0.0.1", "base_port": base_port, "roles": ["controller", "ingest", "gateway"]}
        for name, base_port in zip(NODE_NAMES[:node_count], reserve_port_blocks())
    ]
    nodes_file.write_text(json.dumps({"nodes": nodes, "partition_count": node_count}))


class Cluster:
    def __init__(self, directory: Path, launcher: Path, node_count: int = len(NODE_NAMES)):
        self.launcher = launcher
        self.java_options = os.environ.get("KORU_JAVA_OPTIONS", "")
        self.directory = directory
        self.write_nodes(directory / "nodes.yaml", node_count)
        self.run_koru("cluster init nodes.yaml")
        self.client = Client(directory / ".koru")

    def write_nodes(self, nodes_file: Path, node_count: int) -> None:
        write_nodes_file(nodes_file, node_count)

    def run_koru(self, arguments: str) -> str:
        connection_variables = ("KORU_CLUSTER", "KORU_ENDPOINTS", "KORU_TOKEN", "KORU_CA")
        environment = {key: value for key, value in os.environ.items() if not key.startswith(connection_variables)}
        environment["KORU_JAVA_OPTIONS"] = self.java_options
        command = [str(self.launcher), *arguments.split()]
        return subprocess.check_output(command, cwd=self.directory, env=environment, text=True)

    def read_resource(self, path: str) -> dict:
        calls = []

        def try_read() -> bool:
            calls.append(self.client.send_request(path))
            return calls[-1].outcome == "ok"

        require_condition(f"response from {path}", try_read)
        return calls[-1].body

    def get_node_directory(self, name: str) -> Path:
        return self.directory / ".koru/nodes" / name

    def signal_nodes(self, names: list[str], signal_number: int) -> None:
        for name in names:
            os.kill(int((self.get_node_directory(name) / "server.pid").read_text()), signal_number)

    @contextlib.contextmanager
    def inject_fault(self, fault: str, leader: str) -> Iterator[None]:
        """`fault` is an action and a target, such as "pause leader". A pause ends with the context, unlike a kill."""
        action, target = fault.split()
        followers = [name for name in NODE_NAMES if name != leader]
        follower = random.choice(followers)
        names = {"leader": [leader], "follower": [follower], "followers": followers, "all": NODE_NAMES}.get(target, [])
        self.signal_nodes(names, signal.SIGSTOP if action == "pause" else signal.SIGKILL)
        try:
            yield
        finally:
            if action == "pause":
                self.signal_nodes(names, signal.SIGCONT)

    def stop_node(self, name: str) -> None:
        self.signal_nodes([name], signal.SIGKILL)
        require_condition(f"exit of {name}", lambda: not self.is_listening(name))

    def restart_node(self, name: str) -> None:
        self.stop_node(name)
        self.start_node(name)

    def start_node(self, name: str) -> None:
        """Start one node without the other stopped nodes, and wait until its API port is open."""
        directory = self.get_node_directory(name)
        with (directory / "server.log").open("a") as log:
            server = subprocess.Popen([self.launcher, "server", "--node-directory", directory], stdout=log, stderr=log)
        (directory / "server.pid").write_text(str(server.pid))
        require_condition(f"start of {name}", lambda: self.is_listening(name))

    def is_listening(self, name: str) -> bool:
        nodes = json.loads((self.directory / "nodes.yaml").read_text())["nodes"]
        node = next(node for node in nodes if node["name"] == name)
        with socket.socket() as connection:
            return connection.connect_ex((node["host"], node["base_port"])) == 0

    def recover_cluster(self, expected_warning: str | None = None) -> str:
        """Start the stopped nodes, wait until every warning contains `expected_warning`, and return the leader."""
        self.run_koru("cluster start")
        status: dict = {}

        def is_healthy() -> bool:
            status.update(self.client.send_request("/cluster").body)
            return bool(status.get("leader")) and all(
                expected_warning and expected_warning in warning for warning in status["warnings"]
            )

        require_condition("recovery", is_healthy)
        return status["leader"]
