#!/usr/bin/env python3
"""Compares the site node with the oracles of the same trials, from the --decision-log of `koru gate evaluate`.

An oracle that has not alarmed at the hold counts with the hold's excess, which understates it. A trial without a hold counts as infinite.

Usage: site_holds.py DECISION_LOG...
"""

import math
import re
import statistics
import sys
from pathlib import Path

TARGET_SECONDS = 90
SWITCH_SECONDS = 1


def parse_trial(text: str) -> dict[str, float] | None:
    onset = re.search(r"(\d+) s  the harm begins at (\S+), which has (\d+) robots", text)
    # Before the promotion, the lease takes an offline robot off the model.
    if not onset or "s  promotion" not in text[: onset.start()]:
        return None
    later = text[onset.end() :]
    hold = re.search(rf"(\d+) s  the node of {onset[2]} holds the candidate for \S+ after (-?\d+) excess", later)
    trial = {
        "robots at the site": int(onset[3]),
        "seconds until the robots have left": int(hold[1]) - int(onset[1]) + SWITCH_SECONDS if hold else math.inf,
        "excess until the hold": int(hold[2]) if hold else math.inf,
    }
    total = re.search(r"the harm has caused (-?\d+) excess", later)
    if total:
        trial["excess in all"] = int(total[1])
    if total and hold:
        trial["excess after the hold"] = int(total[1]) - int(hold[2])
    probe = re.search(r"(\d+) s  probe_started site.*?(\d+) s  rollback", later[hold.end() :], re.S) if hold else None
    if probe:
        trial["seconds from the probe to the rollback"] = int(probe[2]) - int(probe[1])
    for ratio in (1, 2):
        alarm = re.search(rf"tolerates x{ratio} alarms after (-?\d+) excess", later)
        trial[f"excess of the oracle that tolerates x{ratio}"] = (
            int(alarm[1]) if alarm else trial["excess until the hold"]
        )
    return trial


def main() -> None:
    texts = [text for name in sys.argv[1:] for text in Path(name).read_text().split("Trial ")[1:]]
    trials = [trial for trial in map(parse_trial, texts) if trial]
    print(f"{len(trials)} of {len(texts)} trials had harm on a promoted model while a site node watched")
    for name in dict.fromkeys(name for trial in trials for name in trial):
        values = sorted(trial[name] for trial in trials if name in trial)
        print(f"{name}: median {statistics.median(values)}, p90 {values[int(0.9 * len(values))]}")
    delays = [trial["seconds until the robots have left"] for trial in trials]
    print(
        f"within {TARGET_SECONDS} s: {sum(delay <= TARGET_SECONDS for delay in delays)}; no hold: {delays.count(math.inf)}"
    )


if __name__ == "__main__":
    main()
