"""Checks that a control process obeys the agent. Run it with the actuators disconnected.

Each test starts COMMAND against a fake agent, and ends it with SIGTERM. The socket's path replaces
{socket} in the arguments, and is also in KORU_CONTROL_SOCKET.
"""

import argparse
import shutil
import sys
import unittest
from pathlib import Path

from cases import AssignmentTest, BlockedLoadTest, ConnectionTest, SocketPathTest
from fixture import ControlProcessFixture, Options


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="conformance", description=__doc__)
    parser.add_argument("--model", type=Path, required=True, help="a model that COMMAND can load")
    parser.add_argument(
        "--component", default="main", help="the component that COMMAND serves (default: main)"
    )
    parser.add_argument(
        "--timeout-seconds", type=float, default=20, help="the limit of each step (default: 20)"
    )
    parser.add_argument(
        "--safe-point-seconds",
        type=float,
        default=1,
        help="the longest time between two safe points (default: 1)",
    )
    parser.add_argument(
        "--skip-blocked-loads",
        action="store_true",
        help="skip the tests that need COMMAND or its children to read a model from a named pipe",
    )
    parser.add_argument("command", metavar="COMMAND", nargs="+")
    arguments = parser.parse_args()
    if not arguments.model.exists():
        parser.error(f"--model {arguments.model} does not exist")
    if shutil.which(arguments.command[0]) is None:
        parser.error(f"COMMAND {arguments.command[0]} is not executable")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    ControlProcessFixture.options = Options(
        arguments.command,
        arguments.component,
        arguments.model,
        arguments.timeout_seconds,
        arguments.safe_point_seconds,
    )
    cases = [AssignmentTest, ConnectionTest, SocketPathTest]
    if not arguments.skip_blocked_loads:
        cases.append(BlockedLoadTest)
    suite = unittest.TestSuite(map(unittest.defaultTestLoader.loadTestsFromTestCase, cases))
    sys.exit(not unittest.TextTestRunner(verbosity=2).run(suite).wasSuccessful())


if __name__ == "__main__":
    main()
