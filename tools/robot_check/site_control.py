"""A control process whose promoted model has a takeover in every report while the file "flood" exists."""

import sys
import time
from pathlib import Path

from koru_agent import HealthReport, ModelRunner

REPORT_MILLIS = 500


def main() -> None:
    directory = Path(sys.argv[1])
    runner = ModelRunner(directory / "control.sock", lambda path: path.read_text() if path else "", print)
    previous_model = None
    while True:
        model = runner.select_model()
        if model != previous_model:
            print(f"running {model}", flush=True)
            previous_model = model
        time.sleep(REPORT_MILLIS / 1000)
        floods = model == "promoted" and Path("flood").exists()
        runner.send_report(HealthReport(REPORT_MILLIS, working=model is not None, takeover_count=int(floods)))


if __name__ == "__main__":
    main()
