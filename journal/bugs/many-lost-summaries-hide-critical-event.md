# Beyond 256 losses of summaries in one boot, critical events were not counted

**Found by** a model reviewer, from the code.

**How it showed.** After 300 separate losses, the raw report of the first was stored, but its critical event did not reach the gate.

**Cause.** A boot kept 256 ranges of scored reports, and closed the oldest gap between them whether or not its reports had arrived.

**Fix.** A gap is closed only once all of its reports are stored. A summary that would open a range beyond 16,384 is left to its raw reports, so no limit drops a critical event.

**Test.** `BacklogScorerTest.countsEachCriticalEventOnceAfterManyLostSummaries`.

**Cost.** Feature level 4. Up to 256 KiB for a robot whose summaries are lost that often while its reports wait.
