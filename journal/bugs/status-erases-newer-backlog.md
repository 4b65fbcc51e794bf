# A status between two parts of a backlog delayed a change in a timeline

**Found by** the project's own measurements: seeds with more faults of robots than `koru sim seeds` has.

**How it showed.** A canary ran its candidate for two minutes, in which no status reached the partition. The timeline ended the candidate 18 s too late.

**Cause.** The newest reports arrived first, then a status, and then those of the candidate, which split the run of the old model. The [recent periods](status-erases-overtaking-reports.md) then date
the return of that model, but the status had dropped those before it.

**Fix.** From feature level 6, a status keeps the periods of over 5 s from the last ten minutes.

**Test.** `ModelTimelineTest.statusBetweenTwoPartsOfABacklogKeepsTheNewerPart`, whose row for level 5 has the old result.

**Cost.** A log rule of feature level 6. A robot that had a backlog keeps up to 100 bytes until a later status.
