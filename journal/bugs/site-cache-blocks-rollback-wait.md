# After a restore, a site cache made `rollback --wait` wait forever

**Found by** a model tester of the manual part.

**Symptom.** Every robot had reverted, but the command waited for the cache's row of the inventory.

**Cause.** After a restore, every row without a status is awaited, and a cache never sends one.

**Fix.** The progress of a rollout leaves out the ids in `site_caches` that have no status. A robot that also runs a cache still counts, and so the row stays a target of rollouts.

**Test.** `RevertConfirmationTest.siteCacheIsNotCountedAsARobot`.

**Remains.** A robot that also runs a cache, and is offline since its status was lost, is not awaited. No node can tell it from a mere cache, for which the wait must end.
`RevertKnownIssuesTest.rollbackAfterARebuildAwaitsAnOfflineRobotThatAlsoRunsACache` is the expected failure.
