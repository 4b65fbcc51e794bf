"""The clock of the record, and polling."""

import time
from collections.abc import Callable


def get_time() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def wait_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    deadline = get_time() + timeout_seconds
    while not (satisfied := bool(condition())) and get_time() < deadline:
        time.sleep(0.05)
    return satisfied


def require_condition(description: str, condition: Callable[[], object]) -> None:
    if not wait_until(condition, 120):
        raise TimeoutError(f"no {description} within 120 s")
