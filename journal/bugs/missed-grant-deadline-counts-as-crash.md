# A missed grant deadline counted as a crash

**Found by** a model tester of the leads part. An `activate` hook that obeyed the deadline, as the manual asked, rolled back a
model that was never loaded.

**Cause.** No exit code meant that nothing was switched.

**First fix.** Exit code 75 declines the grant. A hook that was written for 7ed38c35 still declined with 1.

**Fix.** After a late failure, the agent reverts and runs `activate` for the known-good model with the *expired* deadline. That
result does not depend on the timing of a safe point: a hook that checks the deadline must decline. If the code differs from the failure's,
the model has failed, and the gate is told. If it is the same, the attempt is repeated with a backoff, and
[a comparison with the known-good model](hook-hides-load-failure.md) decides.

**Rejected rules.**

- Ignoring all late failures would hide the crashes of every hook that takes over a second.
- Counting only the Nth late failure rolls back the good model later.
- One control run with a fresh deadline only halves the false crashes, because the next safe point is independent of the last.

**Limit.** A hook that misses most deadlines, and both declines and fails with one code, gives the same observation in two cases that need
opposite answers. Its robot stays on the known-good model. The stage holds if under half of the canaries, or 80% in the last stage, reach the candidate.

**Test.** `HookSwitchTest.exitWithOneAfterTheGrantDeadlineIsAFailureUnlessTheHookDeclinesWithOne`.

**Cost.** The gate learns of a late failure two hook runs later. The revert does not wait.
