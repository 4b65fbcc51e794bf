# After a move and a split, a timeline omitted the changes of an offline robot

**Found by** the project's own measurements: seeds with more moves, splits and faults of robots than `koru sim seeds` has.

**How it showed.** A canary's lease ended while it was offline. It was moved to another site, and a split gave its former site to a new partition. Its timeline kept the candidate until the reconnection.

**Cause.** Spooled reports go to the partition of the site at which they were made. That partition dated their models, but answered no query for a robot of which it had neither a cohort nor a status.

**Fix.** It returns such runs, and every partition the last evidence of each run. The controller inserts the former among the others, and resumes an interrupted run that has later evidence.
A change whose time was only inferred follows every partition's evidence of the previous model. No log rule changes.
Sorting by start alone would keep a spooled candidate for ever, if the present partition had dated the fallback earlier.

**Tests.** `OfflineTimelineTest.datesItAlsoAfterAMoveAndASplit` and `TimelineMergerTest`.

**Cost.** One field in the query and two in its answer, which earlier releases ignore.
