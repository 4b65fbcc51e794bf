"""Checks that a CSV export agrees with the totals, and has no report twice and no missing sequence number but gaps.

Against a running cluster whose robots have stopped: exports.py CLUSTER_DIRECTORY EXPORT_FILE [SITE]
"""

import collections
import csv
import json
import sys
from pathlib import Path

from client import Client
from robot import EVENT_FIELDS


def find_export_violations(
    client: Client, export_file: Path, site: str | None = None, infer_gaps: bool = True
) -> list[str]:
    """Pass `infer_gaps=False` if a session can end with a gap, which its sequence numbers do not show."""
    exported: dict[str, collections.Counter] = collections.defaultdict(collections.Counter)
    sequences = collections.defaultdict(list)
    with export_file.open(newline="") as file:
        for row in csv.DictReader(file):
            exported[row["robot_id"]].update(
                {column: int(row[column]) for column in EVENT_FIELDS}, reports=1, late=int(row["late"] == "true")
            )
            sequences[row["robot_id"], row["session_id"]].append(int(row["sequence"]))
    violations = [
        f"P3: the sequence numbers of {session} are not distinct and positive"
        for session, numbers in sequences.items()
        if len(set(numbers)) != len(numbers) or min(numbers) < 1
    ]
    for (name, _), numbers in sequences.items():
        exported[name]["gaps"] += max(numbers) - len(numbers) if infer_gaps else 0
    call = client.send_request("/reports/totals?per_robot=true" + (f"&site={site}" if site else ""), timeout_seconds=60)
    totals = {
        robot["robot_id"]: collections.Counter(
            reports=robot["report_count"],
            gaps=robot["gap_report_count"] if infer_gaps else 0,
            late=robot["late_report_count"],
            **robot["events"],
        )
        for robot in call.body["robots"]
    }
    violations += [
        f"P3: {name} has totals {totals.get(name)}, but the export has {exported[name]}"
        for name in sorted(totals.keys() | exported.keys())
        if totals.get(name) != exported[name]
    ]
    return violations if sequences else ["P3: the export is empty"]


def main() -> int:
    violations = find_export_violations(Client(Path(sys.argv[1])), Path(sys.argv[2]), *sys.argv[3:4])
    print(json.dumps({"violation_count": len(violations), "violations": violations[:10]}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
