"""A local cluster and real robots. It changes mounts and links, so it must run in namespaces of its own."""

import hashlib
import json
import os
import re
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
KORU = REPOSITORY / "packaging/bin/koru"
AGENT_ARCHIVE = REPOSITORY / "koru-agent/target/koru-agent-linux.tar.gz"
GOOD_MODEL = '{"gain": 2.0, "offset": 1.0}'
INVENTORY_HEADER = "robot_id,site,hardware_revision,task\n"
ROBOT_COUNT = 40
# Longer than a lease.
TIMEOUT_SECONDS = 130
HOOKS = """
hooks:
  activate: [sh, -c, 'touch activating; sleep 1; cp "$KORU_MODEL_PATH" active']
  safe_stop: [touch, stopped]
"""

Argument = str | Path


def run_command(*command: Argument) -> str:
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS * 2)
    assert result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
    return result.stdout


def run_koru(arguments: str) -> str:
    return run_command(KORU, *arguments.split())


def compute_digest(content: str) -> str:
    return hashlib.sha256(content.encode()).hexdigest()


def create_clock_prefix(wall_time: str) -> list[str]:
    """Return the words that start a command with a wall clock in the notation of libfaketime."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    variables = [f"FAKETIME={wall_time}", "DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]
    return ["env", f"LD_PRELOAD={library}", *variables]


def list_base_ports() -> list[int]:
    return [int(port) for port in re.findall(r":(\d+)", Path(".koru/client.yaml").read_text())]


def start_cluster(init_options: str = "", inventory: Path | None = None, known_good: Path | None = None) -> None:
    assert os.getpid() == 1, "run these tests through .ci/checks/robot"
    directory = tempfile.TemporaryDirectory(prefix="koru-robot-")
    unittest.addModuleCleanup(directory.cleanup)
    os.chdir(directory.name)
    os.environ["KORU_LIBRARY_DIRECTORY"] = str(REPOSITORY / "koru-cli/target/lib")
    run_command("ip", "link", "set", "lo", "up")
    run_koru(f"cluster init {init_options}")
    unittest.addModuleCleanup(run_koru, "cluster stop")
    run_koru("cluster start")
    rows = "".join(f"r{index},r{index},v1,pick\n" for index in range(ROBOT_COUNT))
    Path("fleet.csv").write_text(inventory.read_text() if inventory else INVENTORY_HEADER + rows)
    run_koru("fleet import fleet.csv")
    Path("good").write_text(known_good.read_text() if known_good else GOOD_MODEL)
    run_koru("model register good --name good --known-good")


class RobotFixture(unittest.TestCase):
    """Gives each test a robot with a site of its own."""

    robot_ids = (f"r{index}" for index in range(ROBOT_COUNT))

    def setUp(self) -> None:
        self.processes: list[subprocess.Popen[bytes]] = []
        self.select_robot(next(self.robot_ids))

    def select_robot(self, robot_id: str) -> None:
        self.robot_id = robot_id
        self.directory = Path(self.robot_id).resolve()
        self.agent_log = Path(f"{self.robot_id}.log")
        self.picker_log = Path(f"{self.robot_id}-picker.log")

    def start_process(self, log: Path, *command: Argument, **variables: str) -> subprocess.Popen[bytes]:
        with log.open("w") as output:
            process = subprocess.Popen(command, stdout=output, stderr=output, env={**os.environ, **variables})
        self.processes.append(process)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def enroll_robot(self, *prefix: str) -> None:
        options = ("--directory", self.directory, "--installed-model", "good")
        run_command(*prefix, KORU, "agent", "enroll", self.robot_id, *options)

    def append_config(self, text: str) -> None:
        with (self.directory / "agent.yaml").open("a") as config:
            config.write(text)

    def start_agent(self, *prefix: str, **variables: str) -> subprocess.Popen[bytes]:
        agent = self.start_process(self.agent_log, *prefix, KORU, "agent", "--directory", self.directory, **variables)
        self.wait_for_text(self.agent_log, "listens on")
        return agent

    def start_picker(self, tree: Path = REPOSITORY) -> subprocess.Popen[bytes]:
        client = tree / "clients/python"
        command = ("python3", "-B", client / "examples/picker.py", self.directory / "control.sock")
        return self.start_process(self.picker_log, *command, PYTHONPATH=str(client))

    def enroll_site_members(self, directory_names: list[str], config: str, task_count: int = 1) -> list[Path]:
        """Enroll other machines at this robot's site, each under the name of its directory."""
        directories = [Path(name) for name in directory_names]
        tasks = ["pick", *(f"task-{index}" for index in range(1, task_count))]
        rows = "".join(
            f"{name},{self.robot_id},v1,{tasks[index % len(tasks)]}\n" for index, name in enumerate(directory_names)
        )
        Path("members.csv").write_text(INVENTORY_HEADER + rows)
        run_koru("fleet import members.csv")
        commands = (f"agent enroll {path.name} --directory {path} --installed-model good" for path in directories)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(run_koru, commands))
        for directory in directories if config else []:
            (directory / "agent.yaml").write_text(config)
        return directories

    def start_site_cache(self, config: str = "") -> Path:
        """Return its log."""
        cache_id = f"{self.robot_id}-cache"
        self.enroll_site_members([cache_id], config)
        log = Path(f"{cache_id}.log")
        self.start_process(log, KORU, "agent", "cache", "--directory", cache_id, "--listen", "127.0.0.1:7400")
        self.wait_for_text(log, "listens on")
        run_koru(f"cluster settings --site-cache {cache_id}=127.0.0.1:7400")
        return log

    def start_rollout(self, content: str = "") -> str:
        """Return the content of the new model, whose gain is 2.1 by default."""
        name = self.robot_id
        content = content or GOOD_MODEL.replace("2.0", "2.1") + " " * int(name[1:])
        Path("model").write_text(content)
        run_koru(f"model register model --name {name}")
        self.start_model_rollout(name)
        return content

    def start_model_rollout(self, name: str) -> None:
        stages = [{"percent": 100, "min_soak_seconds": 3600}]
        spec = {"name": name, "model": name, "selector": {"sites": [self.robot_id]}, "stages": stages}
        Path("rollout.yaml").write_text(json.dumps({**spec, "shadow": True, "allow_unwatched": True}))
        run_koru("rollout start rollout.yaml")

    def promote_model(self) -> str:
        """Return the digest of the new model."""
        digest = compute_digest(self.start_rollout())
        self.wait_for_gain("2.1")
        run_koru(f"rollout advance {self.robot_id} --override --reason test")
        self.wait_until(lambda: self.get_status()["known_good_model_id"] == digest[:16])
        return digest

    def mount_file_system(self, target: Path, *arguments: Argument) -> None:
        target.mkdir(exist_ok=True)
        run_command("mount", *arguments, target)
        self.addCleanup(run_command, "umount", "--lazy", target)

    def get_status(self) -> dict[str, str]:
        return dict(json.loads(run_command(KORU, "agent", "status", "--json", "--directory", self.directory)))

    def get_cause(self) -> str:
        return self.get_status()["cause"] or ""

    def wait_until(self, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            if time.monotonic() > deadline:
                self.fail("".join(log.read_text() for log in (self.agent_log, self.picker_log) if log.exists()))
            time.sleep(0.05)

    def wait_for_text(self, file: Path, expected: str) -> None:
        self.wait_until(lambda: file.exists() and expected in file.read_text())

    def wait_for_gain(self, expected: str) -> None:
        self.wait_for_running_model(f"gain={expected},")

    def wait_for_running_model(self, description: str) -> None:
        self.wait_until(lambda: description in self.picker_log.read_text().rpartition("running ")[2])
