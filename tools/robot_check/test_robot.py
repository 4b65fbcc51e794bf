import contextlib
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

from harness import GOOD_MODEL, HOOKS, KORU, REPOSITORY, TIMEOUT_SECONDS
from harness import RobotFixture, compute_digest, create_clock_prefix, run_command, run_koru, start_cluster


def setUpModule() -> None:
    start_cluster()


def extract_first_release() -> Path:
    run_command("sh", "-c", 'git -C "$0" archive 1197fe1 clients/python | tar -x', REPOSITORY)
    return Path.cwd()


class DiskTest(RobotFixture):
    def test_reverts_a_promoted_model_without_any_writable_directory_for_libraries(self) -> None:
        self.enroll_robot()
        agent = self.start_agent()
        self.start_picker()
        self.promote_model()
        agent.terminate()
        agent.wait()
        self.mount_file_system(self.directory, "-o", "bind,ro", self.directory)
        self.mount_file_system(Path("/dev/shm"), "-t", "tmpfs", "-o", "noexec", "none")

        self.start_agent(KORU_JAVA_OPTIONS="-Djava.io.tmpdir=/dev/shm")
        run_koru(f"rollout rollback {self.robot_id}")

        self.wait_for_gain("2.0")
        self.assertIn("Read-only file system", self.get_cause())

    def test_uses_native_libraries_despite_a_full_temporary_directory(self) -> None:
        temporary_directory = Path("full").resolve()
        self.mount_file_system(temporary_directory, "-t", "tmpfs", "-o", "size=4k", "none")
        self.directory /= "d" * 120
        self.enroll_robot()

        agent = self.start_agent(KORU_JAVA_OPTIONS=f"-Djava.io.tmpdir={temporary_directory}")
        self.start_picker()

        self.wait_until(lambda: self.get_status()["condition"] == "normal")
        self.assertIn("tcnative", Path(f"/proc/{agent.pid}/maps").read_text())

    def test_servers_start_with_a_full_and_noexec_temporary_directory(self) -> None:
        self.mount_file_system(self.directory, "-t", "tmpfs", "-o", "noexec,size=4k,nr_inodes=1", "none")
        run_koru("cluster stop")

        run_command("env", f"KORU_JAVA_OPTIONS=-Djava.io.tmpdir={self.directory}", KORU, "cluster", "start")

        self.start_rollout()
        self.assertIn(self.robot_id, run_koru(f"rollout rollback {self.robot_id}"))

    def test_enrollment_survives_a_power_cut(self) -> None:
        run_command("mkfs.ext4", "-q", "disk.img", "64M")
        self.mount_file_system(Path("before"), "-o", "loop,commit=600,noauto_da_alloc", "disk.img")
        self.directory = Path("before/var/robot")
        self.enroll_robot()

        # The image lacks whatever is only in the mounted file system's cache.
        run_command("cp", "disk.img", "after.img")
        self.mount_file_system(Path("after"), "-o", "loop", "after.img")
        self.directory = Path("after/var/robot")
        self.start_agent()

        self.wait_until(lambda: self.get_status()["gateway"] is not None)

    def test_names_the_cause_of_a_stalled_download(self) -> None:
        self.enroll_robot()
        self.mount_file_system(self.directory / "models", "-t", "tmpfs", "-o", "size=1m", "none")
        self.start_agent()
        self.start_picker()

        self.start_rollout()

        self.wait_until(lambda: self.get_status()["condition"] == "download_stalled")
        self.assertIn("0 are available", self.get_cause())

    def test_offline_robot_never_boots_a_damaged_model(self) -> None:
        self.enroll_robot()
        self.start_agent()
        self.start_picker()
        model_file = self.directory / "models" / self.promote_model()
        self.doCleanups()
        model_file.write_text(model_file.read_text().replace("2.1", "3.1"))
        (self.directory / "agent.yaml").write_text("gateways: ['127.0.0.1:7500']\ndiscover_nodes: false")

        self.start_agent()
        self.start_picker()

        self.wait_until(lambda: "gain=" in self.picker_log.read_text() or "damaged" in self.get_cause())
        self.assertNotIn("gain=", self.picker_log.read_text())

    def test_first_release_of_the_client_never_loads_a_damaged_model(self) -> None:
        self.enroll_robot()
        self.start_agent()
        self.start_picker(tree=extract_first_release())
        self.promote_model()
        (self.directory / "models" / compute_digest(GOOD_MODEL)).write_text(GOOD_MODEL.replace("2", "3"))

        run_koru(f"rollout rollback {self.robot_id} --wait")

        self.wait_for_gain("2.0")
        self.assertNotIn("gain=3.0", self.picker_log.read_text())


class ProcessTest(RobotFixture):
    def test_frozen_agent_with_another_boot_clock_loses_its_canary(self) -> None:
        self.enroll_robot()
        agent = self.start_agent("unshare", "--time", "--boottime", "1000000")
        self.assertIn("1000000", Path(f"/proc/{agent.pid}/timens_offsets").read_text())
        self.start_picker()
        self.start_rollout()
        self.wait_for_gain("2.1")

        agent.send_signal(signal.SIGSTOP)

        self.wait_for_gain("2.0")

    def test_first_release_of_the_client_leaves_the_canary_of_a_frozen_agent_with_another_boot_clock(self) -> None:
        self.enroll_robot()
        agent = self.start_agent("unshare", "--time", "--boottime", "1000000")
        self.start_picker(tree=extract_first_release())
        self.start_rollout()
        self.wait_for_gain("2.1")

        agent.send_signal(signal.SIGSTOP)
        freeze_time = time.monotonic()

        self.wait_for_gain("2.0")
        self.assertLess(time.monotonic() - freeze_time, 120)

    def test_agent_exits_only_after_a_revert_that_sigterm_does_not_interrupt(self) -> None:
        self.enroll_robot()
        self.append_config(HOOKS)
        agent = self.start_agent("setsid")
        self.start_picker()
        self.wait_for_text(self.directory / "active", self.start_rollout())
        (self.directory / "activating").unlink()

        agent.terminate()
        self.wait_until((self.directory / "activating").exists)
        for process_id in run_command("ps", "-o", "pid=", "--sid", str(agent.pid)).split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(process_id), signal.SIGTERM)
        agent.wait(TIMEOUT_SECONDS)

        self.assertEqual((self.directory / "active").read_text(), GOOD_MODEL)
        self.assertFalse((self.directory / "stopped").exists())

    def test_notifies_the_service_manager(self) -> None:
        self.enroll_robot()
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
            manager.bind(str(self.directory / "notify"))
            manager.settimeout(TIMEOUT_SECONDS)
            self.start_agent(NOTIFY_SOCKET=manager.getsockname(), WATCHDOG_USEC="1000000")

            self.assertEqual([manager.recv(100) for _ in range(3)], [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"])


class NetworkTest(RobotFixture):
    def test_rolls_back_through_a_proxy_and_names_a_wrong_password(self) -> None:
        Path("proxy.conf").write_text("Listen 127.0.0.1\nPort 3128\nBasicAuth robot secret\n")
        self.start_process(Path("proxy.log"), "tinyproxy", "-d", "-c", "proxy.conf")
        self.enroll_robot()
        agent = self.start_agent(https_proxy="http://robot:wrong@127.0.0.1:3128", no_proxy="")
        self.wait_until(lambda: "status: 40" in self.get_cause())
        agent.terminate()
        agent.wait()

        self.start_agent(https_proxy="http://robot:secret@127.0.0.1:3128", no_proxy="")
        self.start_picker()
        self.start_rollout()
        self.wait_for_gain("2.1")
        run_koru(f"rollout rollback {self.robot_id} --wait")
        self.wait_for_gain("2.0")

    def test_learns_of_its_site_cache_and_of_other_gateways(self) -> None:
        self.enroll_robot()
        cache_log = self.start_site_cache()
        agent = self.start_agent()
        self.start_picker()
        self.start_rollout()
        self.wait_for_gain("2.1")
        self.assertIn("Cached model", cache_log.read_text())
        agent.terminate()
        agent.wait()

        (self.directory / "agent.yaml").write_text("gateways: ['127.0.0.1:7500']")
        self.start_agent()

        self.wait_until(lambda: self.get_status()["gateway"] is not None)

    def test_enrolls_renews_and_connects_with_a_clock_in_1970(self) -> None:
        prefix = create_clock_prefix("@1970-01-02 00:00:00")
        self.enroll_robot(*prefix)
        self.start_agent(*prefix)

        self.wait_for_text(self.agent_log, "Renewed the certificate")
        self.wait_until(lambda: self.get_status()["gateway"] is not None)

    def test_enrollment_says_when_it_cannot_use_the_installed_model(self) -> None:
        command = f"{KORU} agent enroll {self.robot_id} --directory {self.directory} --installed-model"
        self.assertIn("is a directory", subprocess.getoutput(f"{command} ."))
        self.enroll_robot()
        self.assertIn("has no effect", subprocess.getoutput(f"{command} fleet.csv"))

    def test_enrolling_again_repairs_the_files_of_a_running_agent(self) -> None:
        self.enroll_robot()
        self.start_agent()
        key = (self.directory / "credentials/identity.key").read_text()
        (self.directory / "credentials/identity.crt").write_text("")
        (self.directory / "credentials/node-ca.crt").unlink()
        self.wait_until(lambda: "enroll command" in self.get_cause())

        self.enroll_robot()

        self.wait_until(lambda: "enroll command" not in self.get_cause())
        self.assertEqual((self.directory / "credentials/identity.key").read_text(), key)
