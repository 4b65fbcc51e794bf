#!/usr/bin/env python3
"""Checks that the gate itself promotes a good model after three faults, and reverts it within 30 s once it turns bad.

Usage: promotion.py [SEED]. It keeps its temporary directory after a failure.
"""

import random

from critical_events import create_healthy_events
from gate import FAULTS, FLEET, GateCheck
from harness import PromiseCheck, run_seeded_check


def check_promotion(check: PromiseCheck) -> None:
    gate_check = GateCheck(check, good_probability=0)
    check.await_fleet()
    gate_check.revert_bad_model("promoted", gate_check.await_promotion("promoted"), random.choice(FAULTS))
    check.check_robots([])


if __name__ == "__main__":
    # With one takeover in their history, 18 robots would need hours to certify the rate.
    run_seeded_check(check_promotion, fleet=FLEET, create_events=create_healthy_events)
