# A client that only reported while idle did not reconnect

**Found by** a model tester of the fixes.

**Symptom.** After a restart of the agent, none of 30 reports arrived, and the robot had the condition `no_control_process`, in which it confirms no rollback.

**Cause.** A report [handled the agent's messages](idle-client-never-preloads.md) only on an open connection.

**Fix.** It does so every 5 s in any case, once the runner has tried to attach.

**Test.** `test_robot_that_only_reports_reconnects` of both clients.
