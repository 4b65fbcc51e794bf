# A delayed status hid ten seconds of a model in a timeline

**Found by** seed 65 of `SeedRunTest`, at `4727eed9`.

**Symptom.** An agent restarted, and connected just before its model had loaded. An outage delayed its statuses behind its reports. The timeline
had no model from that second until the next status, although the robot reported on the model throughout.

**Cause.** A status is dated by its arrival. The one without a model had the second of the first report, so it ended the run of the reports.

**Fix.** From feature level 4, a status of another model that is dated within a second of the start of a longer run precedes that run.

**Limit.** If a robot really leaves a model within a second of its start, and its later reports on that model overtake the status, the timeline omits the interruption.

**Test.** `ModelTimelineTest.statusFromJustBeforeASwitchDoesNotInterruptTheReports`.
