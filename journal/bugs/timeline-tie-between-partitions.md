# A robot that switched twice during its move had the wrong model in its timeline

**Found by** seed 9 of the deterministic simulation, once [loss probes](../gateway-cpu.md#a-lost-order) had changed its timing.

**How it showed.** A robot activated a candidate, moved to another partition, and left the candidate about a second later. Its timeline showed the candidate for the next 20 s.

**Cause.** Timelines have whole seconds. The former partition ended with the candidate, and the new one had the return in the same second. `TimelineMerger` kept such runs in the order of the partitions' answers.

**Fix.** Of the runs that start in one second, the one with the latest evidence comes last.

**Test.** `TimelineMergerTest.runWithLaterEvidenceFollowsThoseOfAnotherPartitionThatStartInItsSecond`.

**What remains.** Runs of two partitions whose evidence also ends in that second have no known order.
