"""Times downloads over a simulated link. Run: .ci/checks/robot --pattern measure_downloads.py"""

import asyncio
import contextlib
import os
import re
import threading
import time
from pathlib import Path

from harness import KORU, RobotFixture, compute_digest, start_cluster

RELAY_BASE_PORT = 7600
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
    gateway_base_port = int(re.findall(r":(\d+)", Path(".koru/client.yaml").read_text())[0])
    threading.Thread(target=asyncio.run, args=[run_relay(gateway_base_port, Link(), downlink)], daemon=True).start()


class DownloadBenchmark(RobotFixture):
    def test_site_cache(self) -> None:
        Link.bytes_per_second, Link.round_trip_seconds, downlink.byte_count = 100e6 / 8, 0.1, 0
        cache_log = self.start_site_cache(CONFIG)
        robot_ids = [self.enroll_site_member(str(index), CONFIG) for index in range(8)]
        for robot_id in robot_ids:
            self.start_process(Path(f"{robot_id}.log"), KORU, "agent", "--directory", robot_id)
            self.wait_for_text(Path(f"{robot_id}.log"), "listens on")
        content = os.urandom(100_000_000).hex()
        model_files = [Path(robot_id, "models", compute_digest(content)) for robot_id in robot_ids]
        self.start_rollout(content)
        start_time = time.monotonic()
        self.wait_for_text(cache_log, "Cached model")
        print(f"cached after {time.monotonic() - start_time:.1f} s", flush=True)
        self.wait_until(lambda: all(map(Path.exists, model_files)))
        copy_count = downlink.byte_count / len(content)
        print(
            f"on 8 robots after {time.monotonic() - start_time:.1f} s, {copy_count:.2f} copies on the link", flush=True
        )

    def test_one_robot(self) -> None:
        for bits_per_second, round_trip_millis, size_bytes in [(100e6, 200, 200_000_000), (64e3, 200, 400_000)] * 3:
            Link.bytes_per_second, Link.round_trip_seconds = bits_per_second / 8, round_trip_millis / 1000
            downlink.max_queue_seconds = 0
            seconds = self.time_download(os.urandom(size_bytes // 2).hex())
            print(
                f"{size_bytes} bytes at {bits_per_second:.0f} bit/s and {round_trip_millis} ms: {seconds:.1f} s,",
                f"{8 * size_bytes / seconds / bits_per_second:.0%} of the link,",
                f"longest queue {downlink.max_queue_seconds:.2f} s",
                flush=True,
            )

    def time_download(self, content: str) -> float:
        """Return the time from before the connection to the last stored byte."""
        self.setUp()
        self.enroll_robot()
        (self.directory / "agent.yaml").write_text(CONFIG)
        self.start_rollout(content)
        self.start_agent()
        self.start_picker()
        model_file = self.directory / "models" / compute_digest(content)
        partial_file = Path(f"{model_file}.download")
        self.wait_until(partial_file.exists)
        start_time = time.monotonic()
        with partial_file.open() as partial:
            self.wait_until(lambda: os.fstat(partial.fileno()).st_size == len(content))
        seconds = time.monotonic() - start_time
        self.wait_until(model_file.exists)
        self.doCleanups()
        return seconds
