# A wall clock that was behind after a reboot gave all spooled reports one time

**Found by** a model reviewer, from the code.

**Symptom.** Events from hours before were dated to the start of the agent.

**Cause.** Each block that lay in the future was clamped by itself.

**Fix.** All blocks move by the same amount, so only the time for which the robot was off is unknown.

**Test.** `SpoolClockTest.reportsKeepTheirDistancesIfTheWallClockIsBehindAfterAReboot`.
