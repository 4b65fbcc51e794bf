# Old reports were timely after a standby took over

**Found by** a model tester of the record part. Reports of 14 s had an age of 5.5 s.

**Cause.** The gateway restarted the session clock when the delayed `Hello` arrived.

**Fix.** Each later `Hello` carries the agent's lower bound of that clock, and the gateway subtracts the time in transit.

**Test.** `GatewayStandbyTest`, `GatewaySessionTest`.

**Cost.** One optional field. Earlier agents keep the error.
