"""The tutorial's bad model, with one site on an emulated processor. Run: .ci/checks/aarch64"""

import os
import signal
from pathlib import Path

from harness import AGENT_ARCHIVE, KORU, REPOSITORY, TIMEOUT_SECONDS, RobotFixture, run_command, run_koru, start_cluster

TUTORIAL = REPOSITORY / "examples/tutorial"
EMULATED_SITE = "berlin"
ROLLED_BACK_EXIT_CODE = 8


def setUpModule() -> None:
    start_cluster(inventory=TUTORIAL / "fleet.csv", known_good=TUTORIAL / "picker-v1.json")


def create_emulated_command() -> tuple[str, ...]:
    root = os.environ["KORU_ARM_ROOT"]
    java = Path("emulator/bin/java").resolve()
    java.parent.mkdir(parents=True)
    real_java = f"{root}/usr/lib/jvm/java-17-openjdk-arm64/bin/java"
    java.write_text(f'#!/bin/sh\nexec qemu-aarch64-static -cpu cortex-a72 -L {root} {real_java} "$@"\n')
    java.chmod(0o755)
    run_command("tar", "-xf", AGENT_ARCHIVE)
    return ("env", f"JAVA_HOME={java.parents[1]}", "koru-agent/bin/koru-agent")


def read_emulated_logs() -> str:
    return "".join(log.read_text() for log in Path.cwd().glob(f"{EMULATED_SITE}-*-picker.log"))


class Aarch64Test(RobotFixture):
    def test_gate_rolls_back_the_bad_model(self) -> None:
        emulated_command = create_emulated_command()
        robot_ids = [line.split(",")[0] for line in (TUTORIAL / "fleet.csv").read_text().splitlines()[1:]]
        native_pickers = []
        for robot_id in robot_ids:
            self.select_robot(robot_id)
            command = emulated_command if robot_id.startswith(EMULATED_SITE) else (str(KORU), "agent")
            run_command(*command, "enroll", robot_id, "--directory", robot_id, "--installed-model", "good")
            agent = self.start_process(self.agent_log, *command, "--directory", robot_id)
            picker = self.start_picker()
            if robot_id.startswith(EMULATED_SITE):
                self.wait_until(lambda: "tcnative_linux_aarch_64" in Path(f"/proc/{agent.pid}/maps").read_text())
            else:
                native_pickers.append(picker)
        self.wait_until(lambda: run_koru("robot list").count(" connected ") == len(robot_ids))
        run_koru(f"model register {TUTORIAL}/picker-v3.json --name picker-v3")
        # Otherwise the native canaries could cause the rollback before the slower emulated one has switched.
        for picker in native_pickers:
            picker.send_signal(signal.SIGSTOP)

        command = (str(KORU), "rollout", "start", f"{TUTORIAL}/rollout-v3.yaml", "--wait")
        rollout = self.start_process(Path("rollout.log"), *command)
        self.wait_until(lambda: "gain=3.0" in read_emulated_logs())
        for picker in native_pickers:
            picker.send_signal(signal.SIGCONT)

        self.assertEqual(rollout.wait(TIMEOUT_SECONDS), ROLLED_BACK_EXIT_CODE)
        self.assertRegex(read_emulated_logs(), r"gain=3\.0.*\nrunning GripModel\(gain=2\.0")
