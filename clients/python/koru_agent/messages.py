"""The records of the control socket protocol."""

from __future__ import annotations

import math
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path
from typing import Any

Message = dict[str, Any]

# One more than the agent keeps, so that it names the omission. More could make a line too long.
MAX_NUMBER_COUNT = 513


def get_boot_time_millis() -> int:
    """Return the clock of the agent's deadlines."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000


def create_safe_point(digest: str | None) -> Message:
    """Include this process's clock, so that the agent can state the permit's deadlines on it."""
    return {"type": "safe_point", "digest": digest, "clock_millis": get_boot_time_millis()}


def _convert_count(count: float) -> float | None:
    """Make True, 1.0 and NumPy's numbers JSON integers. The agent names any other value's fault."""
    try:
        return int(count) if count == int(count) else float(count)
    except (TypeError, ValueError, OverflowError):
        return None


def _convert_value(value: float) -> float | None:
    try:
        return float(value) if math.isfinite(value) else None
    except (TypeError, ValueError, OverflowError):
        return None


def _iterate_values(series: Any) -> Iterator[float]:
    """A single number is a series of one, as for the agent."""
    try:
        values: Iterator[float] = iter(series)
    except TypeError:
        values = iter([series])
    return values


@dataclass(frozen=True)
class HealthReport:
    """What happened during the interval that ends now.

    counters and values hold the fleet's own metrics by name: event counts, and measurements.
    """

    interval_millis: int
    working: bool
    stuck_count: int = 0
    safety_stop_count: int = 0
    takeover_count: int = 0
    pick_failure_count: int = 0
    pick_attempt_count: int = 0
    counters: Mapping[str, int] = field(default_factory=dict, hash=False)
    values: Mapping[str, Sequence[float]] = field(default_factory=dict, hash=False)

    def create_message(self) -> Message:
        """Omit defaults, and replace the non-finite values that JSON lacks with null."""
        counts = islice(self.counters.items(), MAX_NUMBER_COUNT)
        counters = {name: _convert_count(count) for name, count in counts}
        readings = (
            (name, value)
            for name, series in self.values.items()
            for value in _iterate_values(series)
        )
        values: dict[str, list[float | None]] = {}
        for name, value in islice(readings, MAX_NUMBER_COUNT - len(counters)):
            values.setdefault(name, []).append(_convert_value(value))
        fields: Message = {"counters": counters, "values": values}
        fields |= {
            name: _convert_count(count)
            for name, count in vars(self).items()
            if name.endswith("_count") and count
        }
        interval_millis = _convert_count(self.interval_millis)
        required = {"interval_millis": interval_millis, "working": bool(self.working)}
        optional = {name: value for name, value in fields.items() if value}
        return {"type": "report", "confirm": True, **required, **optional}


@dataclass(frozen=True)
class Permit:
    digest: str
    grant_deadline_millis: int
    lease_deadline_millis: int


@dataclass(frozen=True)
class Assignment:
    model_directory: Path = Path()
    fallback_digest: str | None = None
    preload_digest: str | None = None
    permit: Permit | None = None
    revert_sequence: int = 0
    retained_digest: str | None = None

    @staticmethod
    def parse_message(message: Message) -> Assignment:
        return Assignment(
            Path(message["model_directory"]),
            message["fallback_digest"],
            message["preload_digest"],
            Permit(**message["permit"]) if message["permit"] else None,
            message["revert_sequence"],
            message.get("retained_digest"),
        )

    def select_digest(self, running_digest: str | None) -> str | None:
        """Return the model that must run now, or None if the robot must leave service."""
        now_millis = get_boot_time_millis()
        permit = self.permit
        if (
            permit is not None
            and now_millis < permit.lease_deadline_millis
            and (permit.digest == running_digest or now_millis < permit.grant_deadline_millis)
        ):
            return permit.digest
        return self.fallback_digest
