# A timeline ended on the wrong model after a robot returned to a partition

**Found by** a model tester of the reports part.

**How it showed.** A robot ran a candidate in another partition and returned on its known-good model. The timeline ended on the candidate, and had an entry that was no change.

**Cause.** A partition skipped a status that equalled its own last entry, although the robot had been elsewhere. Posted incidents also preferred that entry to a newer one of another partition.

**Fix.** A return ends the last run, so the next status starts a new one. The controller merges equal neighbours, and a posted incident takes the model from the merged timeline.

**Test.** `ModelTimelineTest.recordsTheModelWithWhichARobotReturnsFromAnotherPartition`, `postedIncidentHasTheModelThatAllPartitionsKnow`, `TimelineBuilderTest.arrivalInAPartitionWithTheSameModelIsNoChange`.

**Cost.** Feature level 3.
