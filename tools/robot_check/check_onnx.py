"""Tests that need Python 3.13 with ONNX Runtime. Run: .ci/checks/onnx"""

import os

from harness import REPOSITORY, RobotFixture, list_base_ports, run_command, run_koru, start_cluster

CLIENT = REPOSITORY / "clients/python"
PYTHON = ("env", f"PYTHONPATH={CLIENT}", os.environ["KORU_PYTHON"], "-B")
HTTPS_CLIENT = """
import ssl, sys, urllib.request
context = ssl.create_default_context(cafile=".koru/operator/node-ca.crt")
assert context.verify_flags & ssl.VERIFY_X509_STRICT
print(urllib.request.urlopen(sys.argv[1], context=context).status)
"""


def setUpModule() -> None:
    start_cluster("--certificate-name localhost")


class PythonTest(RobotFixture):
    def test_strict_verification_accepts_the_address_and_the_name_of_a_node(self) -> None:
        for host in ("127.0.0.1", "localhost"):
            url = f"https://{host}:{list_base_ports()[0]}/healthz"
            self.assertEqual(run_command(*PYTHON, "-c", HTTPS_CLIENT, url), "200\n")

    def test_onnx_example_conforms(self) -> None:
        example = (*PYTHON, CLIENT / "examples/onnx_picker.py")
        run_command(*example, "export", "conformance-model")
        suite = (*PYTHON, REPOSITORY / "clients/conformance", "--model", "conformance-model")
        run_command(*suite, "--", *example, "run", "{socket}")

    def test_onnx_release_runs_and_is_rolled_back(self) -> None:
        example = (*PYTHON, CLIENT / "examples/onnx_picker.py")
        for name, gain in (("grip-v1", "2.0"), ("grip-v2", "2.1")):
            run_command(*example, "export", name, "--gain", gain)
            run_koru(f"model register {name} --name {name}")
        self.enroll_robot()
        self.start_agent()
        self.start_process(self.picker_log, *example, "run", self.directory / "control.sock")
        self.start_model_rollout("grip-v1")
        self.wait_for_running_model("with 3.0 N")
        run_koru("rollout advance grip-v1 --override --reason test")
        self.start_model_rollout("grip-v2")
        self.wait_for_running_model("with 3.1 N")

        run_koru("rollout rollback grip-v2 --wait")

        self.wait_for_running_model("with 3.0 N")
