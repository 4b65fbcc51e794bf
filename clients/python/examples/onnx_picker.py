"""The gripper of picker.py with an ONNX model. Needs the packages onnx and onnxruntime.

"export" writes a release: a directory with the graph and its external weights. "run" is the
control process. It loads such a directory, or a single ONNX file.
"""

import argparse
from pathlib import Path

import numpy
import onnx
from onnx_process import SessionProcess
from picker import IDEAL_MODEL, ForceModel, run_picker

GRAPH_FILE_NAME = "model.onnx"
GRAPH = """
    <ir_version: 8, opset_import: ["": 17]>
    grip (float[1, 1] mass) => (float[1, 1] force) { force = Gemm(mass, gain, offset) }
"""


class OnnxModel:
    def __init__(self, path: Path) -> None:
        self._session = SessionProcess(path / GRAPH_FILE_NAME if path.is_dir() else path)
        # The first inference is slow and can fail, so it belongs to the load.
        self._unit_force = self.compute_force(1.0)

    def __str__(self) -> str:
        return f"an ONNX model that grips 1 kg with {self._unit_force:.1f} N"

    def compute_force(self, mass: float) -> float:
        inputs = {"mass": numpy.array([[mass]], numpy.float32)}
        return float(self._session.run_inference(["force"], inputs)[0].item())


def load_model(path: Path | None) -> ForceModel:
    if path is None:
        return IDEAL_MODEL
    return OnnxModel(path)


def export_release(output_directory: Path, gain: float) -> None:
    model = onnx.parser.parse_model(GRAPH)
    for name, value in (("gain", gain), ("offset", IDEAL_MODEL.offset)):
        weights = numpy.array([[value]], numpy.float32)
        model.graph.initializer.append(onnx.numpy_helper.from_array(weights, name))
    output_directory.mkdir(parents=True)
    graph_file = output_directory / GRAPH_FILE_NAME
    onnx.save(model, graph_file, save_as_external_data=True, location="weights", size_threshold=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["export", "run"])
    parser.add_argument("path", type=Path, help="the new directory, or the agent's control.sock")
    parser.add_argument(
        "--gain", type=float, default=IDEAL_MODEL.gain, help="of the exported model"
    )
    arguments = parser.parse_args()
    if arguments.action == "export":
        export_release(arguments.path, arguments.gain)
    else:
        run_picker(arguments.path, load_model, pick_millis=100)


if __name__ == "__main__":
    main()
