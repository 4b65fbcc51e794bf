# After a restart of its control process, a canary's timeline stayed on the old model

**Found by** a model tester of the clients part.

**How it showed.** A restarted control process ran the old model for 200 ms, and then its candidate. The timeline kept the old model, and 12 of 20 posted collisions were stored under it.

**Cause.** No frame carried the old model's status. Its report was inserted after the candidate's status of the same second. The candidate's first report was dropped as an overlap of that
switch, and later prompt reports are not examined.

**Fix.** From feature level 6, a report with the model of the latest status resumes that model, unless the last run has later evidence.

**Elsewhere.** The report of a crashed candidate, just after the old model's status, kept the candidate in the timeline in the same way.

**Test.** `ModelTimelineTest.runWithoutAStatusDoesNotEndTheModelOfTheLatestStatus` and `reportOfACrashedModelDoesNotEndTheModelOfTheLatestStatus`.

**Cost.** Feature level 6. The timeline can list the candidate before and after such a run, within one second.
