# A timeline kept the candidate while its agent was down

**Found by** a model tester of the clients part.

**How it showed.** A canary's agent was stopped for 20 s, in which the robot ran the old model. A collision of that time, posted later, rolled back the good candidate.

**Cause.** Only statuses and reports dated a model, and there are none without an agent.

**Fix.** From feature level 5, a status that says that the agent is stopping ends a candidate. So does the first status of the next boot, at the last evidence of the previous one. Spooled reports can move that end.

**Test.** `ModelTimelineTest.candidateEndsWhenItsAgentStops` and `candidateEndsWithTheLastEvidenceOfAKilledAgent`, and `SummaryTest.stopSignalHasAStatusThatEndsTheCandidate`.

**Cost.** One optional field of the status.

**Lost reports.** A canary that ran offline and lost those reports was shown on the old model from its last contact. From feature level 7 the agent's
[activation log](../report-attribution.md#the-activation-log) says every 5 s that the candidate still runs. An agent of `9eedafde` keeps the error.
`ModelTimelineTest.candidateThatRanOfflineLastsUntilItsRestartAlthoughItsReportsAreLost` and `OfflineTimelineTest` test it.
