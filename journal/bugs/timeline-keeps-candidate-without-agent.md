# A timeline kept the candidate while its agent was down

**Found by** a model tester of the clients part.

**How it showed.** A canary's agent was stopped for 20 s, in which the robot ran the old model. A collision of that time, posted later, rolled back the good candidate.

**Cause.** Only statuses and reports dated a model, and there are none without an agent.

**Fix.** From feature level 5, a status that says that the agent is stopping ends a candidate. So does the first status of the next boot, at the last evidence of the previous one. Spooled reports can move that end.

**Test.** `ModelTimelineTest.candidateEndsWhenItsAgentStops` and `candidateEndsWithTheLastEvidenceOfAKilledAgent`, and `SummaryTest.stopSignalHasAStatusThatEndsTheCandidate`.

**Cost.** One optional field of the status.

**Remains.** A canary that ran offline and lost those reports is shown on the old model from its last contact. One whose agent died at that contact sends the same.
`ModelTimelineTest.candidateThatRanOfflineLastsUntilItsRestartAlthoughItsReportsAreLost` is the expected failure.
