# One late posted incident hid all later ones

**Found by** a model tester of the gate part.

**Symptom.** After one incident that was 100 s old, 180 timely takeovers on canaries were not tested, and the stage passed.

**Cause.** A partition had one delay for all posted incidents, the largest recent age, and no hold knew of the queue.

**Fix.** `PostedIncidentSchedule` releases timely incidents at once, and keeps a delay per metric and batch. Partitions publish their oldest waiting incident. A stage holds for it, and the periods of probes and swaps start after it.

**Test.** `PartitionCounterTest.lateIncidentDelaysNoTimelyIncidentOtherMetricOrLaterBatch`, `UntestedStageTest.waitsForThePostedIncidentsOfItsPeriod`.

**Cost.** The schedule needs feature level 3. With batched postings, stages and probe periods last up to one batch interval longer.

**Rejected.** A delay per request: a file of over 1,000 incidents takes several, whose parts would overlap as a burst.
