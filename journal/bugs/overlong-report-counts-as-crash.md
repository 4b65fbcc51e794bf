# An overlong report counted as a crash

**Found by** a model tester of the robot part. One report with 4,000 measurements stopped the robot, or rolled back its candidate.

**Cause.** The agent closed the connection, and took its own close for a crash.

**Fix.** The agent refuses the line and keeps the connection. Both clients send at most 513 numbers, so the report's events still
arrive.

**Test.** `AgentDaemonTest`, the tests of both clients.
