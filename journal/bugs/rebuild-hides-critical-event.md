# After a rebuild, the watch skipped a cohort's next critical events

**Found by** a model tester of the operator's part.

**Symptom.** A spooled critical event from before the promotion arrived after `cluster rebuild`, and rolled nothing back.

**Cause.** The gate saves how many of a cohort's events it has read, and a rebuilt partition counts from 0. By the code, a controller also ignored a recovered partition for up to 60 s if its log clock had gone back, and kept the counts of metrics that it no longer listed.

**Fix.** The counts and the saved positions carry the generation of their log. With a new one, the gate reads the cohort from its start.

**Test.** `CriticalEventsTest.readsTheEventsOfANewGenerationFromItsStart` and `FleetCountsTest.replacesTheCountsAtOnceWhenARecoverySetsTheLogClockBack`.

**Remains.** A recovered log may still have the events that were counted, so a cohort keeps the larger of its two counts and not their sum. With a threshold above 1, a rebuild can therefore lose as many events as that cohort had before it.
`CriticalEventsTest.addsTheEventsOfARebuiltPartitionToThoseBeforeTheRebuild` is the expected failure.
