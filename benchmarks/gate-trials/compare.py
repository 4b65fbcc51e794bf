#!/usr/bin/env python3
"""Tabulates the trials that two output directories of "run" have in common. Usage: compare.py OLD_DIRECTORY NEW_DIRECTORY"""
import csv
import sys
from pathlib import Path
from statistics import mean, median
from typing import Callable

Trials = dict[str, dict[str, str]]
FIGURES: list[tuple[str, Callable[[list[float]], float]]] = [
    ("excess", median),
    ("excess", mean),
    ("cut", median),
    ("revert", median),
    ("escaped", sum),
    ("held", sum),
    ("false_rollback", sum),
    ("switches", mean),
    ("old_model_time", mean),
    ("stage_1", median),
    ("promotion", median),
]


def read_trials(file: Path) -> Trials:
    with file.open() as stream:
        return {row["trial"]: row for row in csv.DictReader(stream)}


def print_row(name: str, old_trials: Trials, new_trials: Trials) -> None:
    trial_ids = old_trials.keys() & new_trials.keys()
    print(f"{name}: {len(trial_ids)} trials")
    for column, statistic in FIGURES:
        samples = [
            [float(trials[key][column]) for key in trial_ids if trials[key][column]]
            for trials in (old_trials, new_trials)
        ]
        if all(samples):
            old, new = map(statistic, samples)
            ratio = f"{new / old:.2f}" if old else ""
            print(f"  {column + ', ' + statistic.__name__:24}{old:12.5g}{new:12.5g}{ratio:>8}")


for new_file in sorted(Path(sys.argv[2]).glob("*.csv")):
    old_file = Path(sys.argv[1]) / new_file.name
    print_row(new_file.stem, read_trials(old_file), read_trials(new_file))
