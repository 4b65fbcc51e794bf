# A move during a partition's pause was dated to the end of the pause

**Found by** a model tester of the fixes.

**How it showed.** An import gave a robot another task while its ingest node was paused. The hourly sums put the 20 s between the import and the end of the pause under the old task.

**Cause.** A move [never precedes a time at which the replica's view was current](move-during-outage-misdates-hourly-sums.md). The replica learned that from a polled flag, which was still set when the process resumed.

**Fix.** The view counts as current only if the last poll is under 1 s old, and not within 4 s after a pause.

**Test.** `ReportExportTest.datesAMoveDuringAPauseToItsImport`.

**Cost.** If the controller's wall clock is behind, a move within those 4 s can be dated as early as the start of the pause.
