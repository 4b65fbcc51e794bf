# The second import of a partition's pause was dated to the end of the pause

**Found by** a model tester of the fixes, with random imports during pauses and restarts of an ingest node.

**How it showed.** Two imports changed a robot's task during a pause. A report and a posted incident from after the second were summed under the task of the first.

**Cause.** A resumed process reads the missed views one after another, and can apply the first before it has the second. A move [never precedes the previous one](failover-misdates-move.md),
but that limit was the time of the previous log entry.

**Fix.** The limit is the time of the previous import. Only the leader's proposal changes.

**Test.** `ReportExportTest.datesAMissedImportThatArrivesAfterTheEntryOfAnEarlierOne`.
