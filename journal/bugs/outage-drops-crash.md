# An outage of the majority dropped a crash

**Found by** a model tester of the clients part. A crash during an outage of 25 s never reached the gate.

**Cause.** The gateway expired the frame after 15 s, and the next cumulative acknowledgement covered it.

**Fix.** Up to 128 frames with signals per session do not expire while the session is open.

**Test.** `GatewayReportTest`.
