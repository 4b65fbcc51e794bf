# After a rebuild, the watch skipped a cohort's next critical events

**Found by** a model tester of the operator's part.

**Symptom.** A spooled critical event from before the promotion arrived after `cluster rebuild`, and rolled nothing back.

**Cause.** The gate saves how many of a cohort's events it has read, and a rebuilt partition counts from 0. By the code, a controller also ignored a recovered partition for up to 60 s if its log clock had gone back, and kept the counts of metrics that it no longer listed.

**Fix.** The counts and the saved positions carry the generation of their log. With a new one, the gate reads the cohort from its start.
A recovered log may still have events that were counted. A first fix therefore kept the larger of the two counts, which lost a cohort's earlier events at a threshold above 1.
The gate now saves each counted event's time on the log clock, which a recovery preserves, and adds the events with other times.

**Test.** `CriticalEventsTest.readsTheEventsOfANewGenerationFromItsStart` and `addsTheEventsOfARebuiltPartitionToThoseBeforeTheRebuild`; `FleetCountsTest.replacesTheCountsAtOnceWhenARecoverySetsTheLogClockBack`.

**Cost.** Up to 10 bytes per counted event in the gate's record, and 8 bytes per cohort, model and metric in memory. An event counts twice if the log loses it
and its robot, having missed the acknowledgement, sends it again. Events that an earlier release counted have no times, and keep the old rule.
