# An idle robot that never calls `select_model` gets a safe stop in a rollback (no fix possible)

**Found by** a model tester of the clients part, from the code.

**How it would show.** A control process only calls `send_report` while it waits. It never leaves a withdrawn model, so the revert is overdue after 20 s.

**Why it remains.** The client could take an idle report for a safe point. But a program that selects its model after the wait, and one that selected it before and still holds it,
make the same calls. In the second, the robot would confirm the rollback and then run a task on the revoked model. The agent could instead postpone the stop while reports say that the robot is idle. But a report follows its work,
so the second program would run a whole task on the revoked model first. The manual says that an idle robot must call `select_model`.

**Test.** `IdleReporterTest` in `clients/python/tests/test_known_issues.py`, which is expected to fail.
