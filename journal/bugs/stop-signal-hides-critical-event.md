# A signal before the first report hid a boot's critical events

**Found by** a model tester of the leads part.

**How it showed.** The control process restarted before its first report. A safety stop that the robot spooled later in that boot caused no rollback.

**Cause.** A boot whose summaries named no reports was taken for one of the first release, whose reports are never scored. Only the restart signal was exempt.

**Fix.** A boot counts as one of the first release only once such a summary has working time or an event.

**Test.** `BacklogScorerTest.scoresEarlierBootUnlessASummaryWithoutReportsHadEvidence`.

**Cost.** Feature level 3.

**Reproducer.** The tester's script needs a permit for a robot that has sent only a signal, which was [another bug](signal-counts-as-report-for-grant.md), so its set-up now fails. A second script reaches the case with a control process that is in a task on the candidate while its agent restarts.
