"""The records of the control socket protocol."""

from __future__ import annotations

import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Message = dict[str, Any]


def get_boot_time_millis() -> int:
    """Return the clock of the agent's deadlines."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000


@dataclass(frozen=True)
class HealthReport:
    """What happened during the interval that ends now."""

    interval_millis: int
    working: bool
    stuck_count: int = 0
    safety_stop_count: int = 0
    takeover_count: int = 0
    pick_failure_count: int = 0
    pick_attempt_count: int = 0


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

    @staticmethod
    def parse_message(message: Message) -> Assignment:
        return Assignment(
            Path(message["model_directory"]),
            message["fallback_digest"],
            message["preload_digest"],
            Permit(**message["permit"]) if message["permit"] else None,
            message["revert_sequence"],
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
