#!/usr/bin/env python3
"""Times one order to many idle TCP connections over a path with delay and loss, with the kernel's own retransmissions.

Usage, as root: unshare --net run.py ROUND_TRIP_MS LOSS_PERCENT RTT_SAMPLE_COUNT

A TUN device reflects each packet after half the round trip. Each variant has its own connections, which first carry
RTT_SAMPLE_COUNT answers without loss: an active connection has had many, and a standby few.
"""
import collections
import fcntl
import multiprocessing
import os
import random
import select
import selectors
import socket
import struct
import subprocess
import sys
import time

CONNECTION_COUNT = 2000
TCP_RTO_MIN_US = 45
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
ORDER_BYTES = 400
# The minimum retransmission timeout in milliseconds or None, and whether a second packet follows the order.
VARIANTS = [(None, False), (50, False), (None, True), (50, True)]


def reflect_packets(device: int, delay_seconds: float, loss_probability) -> None:
    queue: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([device], [], [], timeout)[0]:
            packet = os.read(device, 2000)
            if packet[0] >> 4 == 4 and random.random() >= loss_probability.value:
                # Swapping the addresses keeps both checksums valid.
                reflected = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                queue.append((time.monotonic() + delay_seconds, reflected))
        while queue and queue[0][0] <= time.monotonic():
            os.write(device, queue.popleft()[1])


def connect_robots(min_timeout_millis: int | None) -> tuple[list[socket.socket], list[socket.socket]]:
    with socket.create_server(("10.9.0.1", 0), backlog=CONNECTION_COUNT) as listener:
        robots = [socket.socket() for _ in range(CONNECTION_COUNT)]
        for robot in robots:
            robot.setblocking(False)
            robot.connect_ex(("10.9.0.2", listener.getsockname()[1]))
        by_port = {address[1]: accepted for accepted, address in (listener.accept() for _ in robots)}
    sessions = [by_port[robot.getsockname()[1]] for robot in robots]
    for session in sessions:
        session.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if min_timeout_millis:
            session.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, min_timeout_millis * 1000)
    return robots, sessions


def time_messages(robots: list[socket.socket], sessions: list[socket.socket], sends_second_packet: bool) -> list[float]:
    """Returns the sorted milliseconds from each send to its arrival."""
    selector = selectors.DefaultSelector()
    delays = []

    def receive_messages(timeout: float) -> None:
        for key, _ in selector.select(timeout):
            key.fileobj.recv(2000)
            delays.append(1000 * (time.monotonic() - key.data))
            selector.unregister(key.fileobj)

    for robot, session in zip(robots, sessions):
        try:
            robot.recv(2000)
        except BlockingIOError:
            pass
        selector.register(robot, selectors.EVENT_READ, time.monotonic())
        session.send(bytes(ORDER_BYTES))
        if sends_second_packet:
            session.send(bytes(30))
        receive_messages(0)
        time.sleep(0.0001)
    while len(delays) < len(robots):
        receive_messages(1)
    return sorted(delays)


def main() -> None:
    round_trip_millis, loss_percent, sample_count = float(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3])
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"reflector", IFF_TUN_NO_PI))
    subprocess.run("ip address add 10.9.0.1/24 dev reflector".split(), check=True)
    subprocess.run("ip link set reflector txqueuelen 30000 up".split(), check=True)
    loss_probability = multiprocessing.RawValue("d", 0)
    multiprocessing.Process(
        target=reflect_packets, args=(device, round_trip_millis / 2000, loss_probability), daemon=True
    ).start()
    for min_timeout_millis, sends_second_packet in VARIANTS:
        loss_probability.value = 0
        robots, sessions = connect_robots(min_timeout_millis)
        for _ in range(sample_count):
            time_messages(robots, sessions, False)
            time.sleep(round_trip_millis / 1000)
        time.sleep(1)
        loss_probability.value = loss_percent / 100
        delays = time_messages(robots, sessions, sends_second_packet)
        lost = delays[-int(len(delays) * loss_percent / 100) :]
        print(
            f"minimum timeout {min_timeout_millis}, second packet {sends_second_packet}: median {delays[len(delays) // 2]:.0f} ms,"
            f" median of the slowest {loss_percent:g}% {lost[len(lost) // 2]:.0f}, third last {delays[-3]:.0f}",
            flush=True,
        )
        loss_probability.value = 0
        for connection in robots + sessions:
            connection.close()


if __name__ == "__main__":
    main()
