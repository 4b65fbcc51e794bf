"""Times downloads over a simulated link. Run: .ci/checks/robot --pattern measure_downloads.py"""

import asyncio
import contextlib
import hashlib
import os
import threading
import time
from pathlib import Path

from harness import GOOD_MODEL, KORU, RobotFixture, list_base_ports, run_koru, start_cluster

RELAY_BASE_PORT = 7600
SITE_ROBOT_COUNT = int(os.environ.get("KORU_SITE_ROBOT_COUNT", 135))
CONFIG = f"gateways: ['127.0.0.1:{RELAY_BASE_PORT}']\ndiscover_nodes: false\ninstalled_model: ../good"


class Link:
    """One queue for all connections, with a rate and a delay. TCP ends at the relay, so there is no packet loss."""

    bytes_per_second = 1e9
    round_trip_seconds = 0.0

    def __init__(self) -> None:
        self.idle_time = 0.0
        self.byte_count = 0
        self.max_queue_seconds = 0.0

    async def forward_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(ConnectionError), contextlib.closing(writer):
            while data := await reader.read(1 << 18):
                self.idle_time = max(self.idle_time, loop.time()) + len(data) / self.bytes_per_second
                self.byte_count += len(data)
                self.max_queue_seconds = max(self.max_queue_seconds, self.idle_time - loop.time())
                loop.call_at(self.idle_time + self.round_trip_seconds / 2, writer.write, data)


async def run_relay(gateway_base_port: int, uplink: Link, downlink: Link) -> None:
    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        port = gateway_base_port + writer.get_extra_info("sockname")[1] - RELAY_BASE_PORT
        gateway_reader, gateway_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(
            uplink.forward_bytes(reader, gateway_writer), downlink.forward_bytes(gateway_reader, writer)
        )

    for offset in (1, 2):
        await asyncio.start_server(relay_connection, "127.0.0.1", RELAY_BASE_PORT + offset)
    await asyncio.Future()


downlink = Link()


def setUpModule() -> None:
    start_cluster()
    threading.Thread(target=asyncio.run, args=[run_relay(list_base_ports()[0], Link(), downlink)], daemon=True).start()


def get_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def register_model(name: str, content: bytes) -> str:
    Path("model").write_bytes(content)
    run_koru(f"model register model --name {name}")
    return hashlib.sha256(content).hexdigest()


class DownloadBenchmark(RobotFixture):
    def test_site_cache(self) -> None:
        Link.bytes_per_second, Link.round_trip_seconds = 100e6 / 8, 0.1
        # Real robots do not share a disk.
        self.mount_file_system(Path("site"), "-t", "tmpfs", "none")
        Path("site/good").write_text(GOOD_MODEL)
        self.agent_log = self.start_site_cache(CONFIG)
        cache = self.processes[-1]
        directories = self.enroll_site_members([f"site/{self.robot_id}-{n}" for n in range(SITE_ROBOT_COUNT)], CONFIG)
        for directory in directories:
            self.start_process(directory / "log", KORU, "agent", "--directory", directory)
        self.wait_until(lambda: run_koru("robot list").count("no_control_process") == len(directories))
        content = os.urandom(200_000_000)
        digest = register_model("large", content)
        downlink.byte_count, start_time, start_cpu_seconds = 0, time.monotonic(), get_cpu_seconds(cache.pid)

        self.start_model_rollout("large")

        self.wait_until(Path(f"{self.robot_id}-cache/cache", digest).exists)
        cached_seconds = time.monotonic() - start_time
        for directory in directories:
            self.wait_until((directory / "models" / digest).exists)
        print(
            f"cached after {cached_seconds:.1f} s,",
            f"on {len(directories)} robots after {time.monotonic() - start_time:.1f} s,",
            f"{downlink.byte_count / len(content):.2f} copies on the link,",
            f"{get_cpu_seconds(cache.pid) - start_cpu_seconds:.1f} CPU seconds in the cache,",
            f"{get_cpu_seconds(self.processes[-1].pid):.1f} in a robot",
            flush=True,
        )

    def test_one_robot(self) -> None:
        for bits_per_second, round_trip_millis, size_bytes in [(100e6, 200, 200_000_000), (64e3, 200, 400_000)] * 3:
            Link.bytes_per_second, Link.round_trip_seconds = bits_per_second / 8, round_trip_millis / 1000
            downlink.max_queue_seconds = 0
            seconds = self.time_download(os.urandom(size_bytes))
            print(
                f"{size_bytes} bytes at {bits_per_second:.0f} bit/s and {round_trip_millis} ms: {seconds:.1f} s,",
                f"{8 * size_bytes / seconds / bits_per_second:.0%} of the link,",
                f"longest queue {downlink.max_queue_seconds:.2f} s",
                flush=True,
            )

    def time_download(self, content: bytes) -> float:
        """Return the time from before the connection to the last stored byte."""
        self.setUp()
        self.enroll_robot()
        (self.directory / "agent.yaml").write_text(CONFIG)
        name = f"model-{self.robot_id}"
        digest = register_model(name, content)
        self.start_model_rollout(name)
        self.start_agent()
        self.start_picker()
        model_file = self.directory / "models" / digest
        partial_file = Path(f"{model_file}.download")
        self.wait_until(partial_file.exists)
        start_time = time.monotonic()
        with partial_file.open() as partial:
            self.wait_until(lambda: os.fstat(partial.fileno()).st_size == len(content))
        seconds = time.monotonic() - start_time
        self.wait_until(model_file.exists)
        self.doCleanups()
        return seconds
