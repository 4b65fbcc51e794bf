# A move during a partition's outage was dated to the end of the outage

**Found by** a model tester of the storage part.

**How it showed.** An import gave a robot another task while its partition was down. 61 of its 398 reports preceded the move, but the hourly sums had 384 under the old task.

**Cause.** A partition dated each move to its own configuration entry.

**Fix.** From feature level 5, the view has the time of the last import that moved a robot, and hourly sums use that. The partition's leader raises it to the last time at which its view was current, so a controller's slow wall clock misdates no move in a running partition. Posted incidents use that time too (`MovedRobotTest.incidentDuringAnOutageHasTheCohortOfItsTime`). The gate and timelines keep the entry's time.

**Several imports.** At first, all imports of one outage got the time of the last. The view now lists the recent imports with their moves, which a controller derives from its departures and its audit log.
The partition's leader undoes the later ones, and proposes one entry for each import. That changes no format of a log. The list has the last 64 imports and 20,000 moves; earlier moves get the time of its oldest import.
`ReportExportTest.datesAMoveThatTheViewNoLongerLists` is the expected failure.

**Why the limits remain.** Reports now name their cohort, but only the gate's counts use that. A segment has no column for it, and hourly sums also read the segments and archives
of earlier releases, which need the dates of moves either way. Such a column would end this limit and that of [a restart of all replicas](failover-misdates-move.md) for new reports. It was not built.

**Test.** `ReportExportTest.datesAMoveDuringAnOutageToItsImport` and `ignoresAnImportTimeAtWhichTheViewWasCurrent`, `InventoryControlTest`, `ReportExportTest.datesEachOfSeveralImportsDuringAnOutage`, `MoveHistoryTest`.

**Cost.** Feature level 5, and 7 bytes for each stored move. A view grows by up to about 100 KB.
