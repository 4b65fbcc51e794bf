# An idle control process had a load time out that it had never started

**Found by** a model tester of the clients part.

**How it showed.** The control process waited for a task while another process reported. After `load_timeout_seconds` every canary counted a crash, and a good model was rolled back.

**Cause.** The timeout ran from the assignment, which the process had not read.

**Fix.** It starts again with each idle report of another client, while the control process has been silent for 5 s.

**Test.** `SocketControlProcessTest.loadHasNoTimeoutWhileOnlyAnotherClientReportsAnIdleRobot`.

**Cost.** A load that blocks the whole control process, beside such a reporter, looks the same and counts as no crash. The canary does not reach the candidate, so the stage holds.
