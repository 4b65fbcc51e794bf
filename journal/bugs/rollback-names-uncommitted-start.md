# A deposed leader rolled back a rollout that never existed

**Found by** a model tester of the leads part.

**Symptom.** The answer was `reverting`, but after the network healed the rollout was still promoted.

**Cause.** The deposed leader resolved the name in its uncommitted log tail, and each attempt of a start drew a new id. The order matched no robot, and was saved as that of an erased rollout.

**Fix.** `Rollouts.computeId` derives the id from the cluster, the generation, the name and the digest, so all attempts share it. An id from the idempotency key would miss a start that the operator repeats with a new key.

**Test.** `ReverterTest.attemptsOfOneStartShareTheirRolloutId`.

**Cost.** None.
