import os
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

EXAMPLE_DIRECTORY = Path(__file__).parents[1] / "examples"
FAKE_RUNTIME = """
import os
os.killpg(0, int(os.environ["STOP_SIGNAL"]))
class InferenceSession:
    def __init__(self, graph_file):
        pass
    def run(self, output_names, inputs):
        os.killpg(0, int(os.environ["STOP_SIGNAL"]))
        return output_names
"""
CONTROL_PROCESS = """
import os, signal
from onnx_process import SessionProcess
signal.signal(int(os.environ["STOP_SIGNAL"]), lambda number, frame: None)
session = SessionProcess("model.onnx")
print(session.run_inference(["force"], {}))
"""


class SessionProcessTest(unittest.TestCase):
    def test_session_outlives_a_signal_to_all_processes_and_ends_with_its_parent(self) -> None:
        for stop_signal in (signal.SIGINT, signal.SIGTERM):
            with self.subTest(stop_signal.name), tempfile.TemporaryDirectory() as directory:
                Path(directory, "onnxruntime.py").write_text(FAKE_RUNTIME)
                variables = {
                    "PYTHONPATH": f"{EXAMPLE_DIRECTORY}:{directory}",
                    "STOP_SIGNAL": str(stop_signal.value),
                }

                # The output ends only once the child has exited too.
                output = subprocess.check_output(
                    [sys.executable, "-c", CONTROL_PROCESS],
                    env=os.environ | variables,
                    start_new_session=True,
                    timeout=120,
                )

                self.assertEqual(output, b"['force']\n")
