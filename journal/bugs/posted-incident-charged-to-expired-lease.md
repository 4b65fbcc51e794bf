# An incident of an offline canary was charged to the candidate that it had left

**Found by** a model tester of the clients part.

**How it showed.** A collision 40 s after the end of the lease, posted while the robot was still offline, rolled back a good model.

**Cause.** The incident took the timeline's last model, however old its evidence was.

**Fix.** One lease after a canary's last frame, an incident has its known-good model.

**Test.** `ModelTimelineTest.incidentOfAnOfflineCanaryHasTheCandidateUntilItsLeaseEnds`.

**Limit.** Within the lease, a killed agent looks like a lost link until the robot returns, so the candidate gets the incident.
