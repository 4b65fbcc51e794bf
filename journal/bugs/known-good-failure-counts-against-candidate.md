# With hooks, a failure of the known-good model counted against the candidate too

**Found by** a model tester of the clients part, from the code.

**How it showed.** In a unit test, the known-good model was reported as `failed` while a candidate ran. The hooks stopped the robot and tried the known-good model again, and the gate was told that the candidate had reverted by itself.

**Cause.** Every revert under a valid lease was taken for a failure of the candidate.

**Fix.** A revert that follows such a stop only ends the lease.

**Test.** `HookProtocolTest.revertAfterAFailureOfTheKnownGoodModelIsNoFailureOfTheCandidate`.
