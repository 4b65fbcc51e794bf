# The API was down after `node replace` of the leader

**Found by** a model tester of the storage part.

**Symptom.** Followers answered 421 without a leader URL until the new node ran.

**Cause.** The removed node kept leading, and followers looked for its address only in the topology.

**Fix.** The leader hands over at once (see [replaced-leader-blinds-gate](replaced-leader-blinds-gate.md)), and followers also
resolve removed nodes.

**Test.** `ClusterServiceTest.replacedLeaderHandsOverBeforeItsReplacementRuns` and
`ClusterRecoveryIT.commandsWorkWhileTheLeadersReplacementIsInstalled`.
