"""Real processes in a temporary directory, for the model benchmarks. KORU names another launcher than ./koru."""

import contextlib
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
LAUNCHER = os.environ.get("KORU", ROOT / "koru")
FIRST_PORT = int(os.environ.get("KORU_PORT_RANGE", "23000-").split("-")[0])
processes = {}
failed_checks = []


def run_koru(arguments):
    return subprocess.run([LAUNCHER, *shlex.split(arguments)], check=True, text=True, stdout=subprocess.PIPE).stdout


def start_process(name, command, **variables):
    """A string as `command` has the arguments of the launcher."""
    command = [LAUNCHER, *shlex.split(command)] if isinstance(command, str) else command
    with open(f"{name}.out", "w") as output, open(f"{name}.log", "a") as log:
        processes[name] = subprocess.Popen(command, stdout=output, stderr=log, env=os.environ | variables)


def kill_process(name):
    processes[name].send_signal(signal.SIGKILL)
    processes.pop(name).wait()


def wait_until(description, condition, timeout_seconds=900, period_seconds=0.02):
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > timeout_seconds:
            raise TimeoutError(description)
        time.sleep(period_seconds)
    return time.monotonic() - start_time


def write_random_file(path, size_bytes):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        for offset in range(0, size_bytes, 1 << 24):
            file.write(os.urandom(min(1 << 24, size_bytes - offset)))


def get_peak_rss_mib(name):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{processes[name].pid}/status").read_text())[1]) // 1024


def start_nodes(roles_by_node):
    nodes = [
        {"name": f"node-{index}", "host": "127.0.0.1", "base_port": FIRST_PORT + 10 * index, "roles": roles}
        for index, roles in enumerate(roles_by_node)
    ]
    Path("nodes.yaml").write_text(json.dumps({"nodes": nodes}))
    run_koru("cluster init nodes.yaml")
    for node in nodes:
        start_process(node["name"], f"server --node-directory .koru/nodes/{node['name']}")


def import_fleet(rows):
    Path("fleet.csv").write_text("\n".join(["robot_id,site,hardware_revision,task", *rows, ""]))
    run_koru("fleet import fleet.csv --retry-seconds 120")


def start_rollout(name):
    spec = {"name": name, "model": name, "stages": [{"percent": 100}], "shadow": True, "selector": {"tasks": ["pick"]}}
    Path(f"{name}.yaml").write_text(json.dumps(spec))
    run_koru(f"rollout start {name}.yaml --retry-seconds 120")


def check(description, holds):
    print(("ok    " if holds else "FAILS ") + description, flush=True)
    if not holds:
        failed_checks.append(description)


def run_benchmark(benchmark):
    """Kill its processes afterwards, and exit with 1 if a check has failed."""
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        try:
            benchmark()
        finally:
            for name in list(processes):
                with contextlib.suppress(ProcessLookupError):
                    kill_process(name)
            for log in Path().glob("*.log"):
                print(f"== {log}", *log.read_text().splitlines()[-15:], sep="\n", file=sys.stderr)
    sys.exit(bool(failed_checks))
