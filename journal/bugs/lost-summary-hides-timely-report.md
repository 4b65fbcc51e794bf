# The statistical tests missed a stored report whose summary was lost

**Found by** a model reviewer, from the code.

**How it showed.** A report was stored in time. Its summary was lost in a restart of the agent or a partition's failure of over 15 s, or dropped because the bulk lane had
scored another of its reports. Only its critical events counted.

**Cause.** A partition scored a timely report on arrival or never. Scoring all of them on arrival would displace their summaries, which alone have the measured values.

**Fix.** From feature level 5, `DeferredBlocks` keeps each timely block that precedes its summary. After 15 s it scores the reports that no summary has covered. That does not
mark the robot as reporting, or a dead robot would fall silent twice. A split scores all kept blocks first.

**Rejected.** Letting the agent resend such blocks needs new agents, a second rule in the gateway, and misses a summary that was still open when the agent died.

**Test.** `BacklogScorerTest.scoresEachTimelyReportOnceInAnyOrderOfTheLanes`, `scoresTimelyReportWhoseSummaryNeverArrives` and `robotWhoseLastSummaryIsLostFallsSilentOnce`.

**Cost.** A snapshot field, and up to 16 MiB per partition; beyond that, blocks rely on their summaries as before. A summary that arrives after over 15 s no longer adds its measured values.
