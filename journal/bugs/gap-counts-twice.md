# A gap counted again if its confirmation was lost

**Found by** the project's own measurements.

**Symptom.** `storage.py 96104` lost 25 reports, and the totals had 50 in gaps.

**Cause.** Each declaration took new sequence numbers of the agent that received it.

**Fix.** A client numbers the reports in its gaps under a random id. The agent spools such a gap with that id as its boot id, so the
partition deduplicates it like any block, and the agent needs no further state.

**Test.** `ReportSpoolTest.gapOfAClientKeepsItsNumbersAcrossRestarts`, `AgentDaemonTest`, and
`test_gap_keeps_its_offset_until_it_is_confirmed` of both clients.

**Cost.** A partition keeps one more boot for each run of a client that had a gap.
