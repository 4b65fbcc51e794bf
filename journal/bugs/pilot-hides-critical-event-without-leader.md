# Without a leader, no critical event counted after a pilot of the same model

**Found by** a model tester of the core part, from the code.

**Symptom.** A model was promoted at a pilot site and then rolled out to the fleet. While there was no leader, a critical event on a canary rolled nothing back.

**Cause.** A follower counts an event only if its partition knows of no promotion, and partitions know promotions by model, not by rollout.

**Fix.** A follower that knows the other rollout's promotion itself counts the event.

**Test.** `IsolatedReplicaTest.criticalEventCountsWithoutALeaderAfterAPilotOfTheSameModel`.

**Cost.** Such a follower that has also missed the second promotion counts an event that followed it.
