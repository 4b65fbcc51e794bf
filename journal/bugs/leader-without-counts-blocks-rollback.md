# Nothing was rolled back while only the leader lacked the counts

**Found by** a model tester of the core part.

**Symptom.** The leader's link to the ingest node dropped packets. Both followers had the alarm, and no robot reverted.

**Cause.** Followers act only without a leader, and a leader never gave up its role for lack of counts.

**Fix.** `LeadershipTransfer` asks the voters how many partitions are silent for them, and moves the leadership to one with fewer, after three consecutive answers.

**Test.** `IsolatedReplicaTest.leaderWithoutCountsTransfersTheLeadership`.

**Cost.** In this fault, a rollback takes about 10 s longer.
