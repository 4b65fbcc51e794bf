# A robot that sent only a signal got the candidate

**Found by** a model tester of the leads part.

**How it showed.** A control process that restarted before its first report got a permit, although it had never reported.

**Cause.** The gateway took every stored summary as proof that the gate monitors the robot, including the signal of a stop, crash or restart.

**Fix.** Only a summary that covers time or reports allows a grant or renews a lease.

**Test.** `GatewayFencingTest.refusesACandidateToARobotThatSendsOnlyASignal`.

**Cost.** None.
