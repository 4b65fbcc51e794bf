# A lease expiry counted as a crash

**Found by** a model tester of the robot part. Link outages of 120 s rolled back a good model.

**Cause.** The client's deadline precedes the agent's, so its revert arrived under a valid lease and looked like its own decision.

**Fix.** A revert counts as an expiry within the grant's validity plus the lease's margin of the deadline, and for 20 s after a
renewal that arrived in that time.

**Test.** `LeaseTest`.
