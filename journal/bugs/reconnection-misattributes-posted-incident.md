# An incident that was posted just after an outage was charged to an expired candidate

**Found by** a model tester of the clients part.

**How it showed.** Canaries collided on the old model 25 s after their leases. Posted just after the link or the cluster had returned, the collisions rolled back a good model.

**Cause.** The [lease rule](posted-incident-charged-to-expired-lease.md) read only the latest status, which the reconnection replaced seconds before the spool corrected the timeline. It also dated the last
contact by the log clock, which stands still in an outage.

**Fix.** A replica remembers the silence that ended a robot's candidate, and applies the lease to it unless reports show the model. The last contact is converted with the clock offset of its time.
Only the leader's answer to a query changes, so no feature level is needed.

**Rejected.** Holding the post until the spool has arrived. That can exceed the request's timeout, and would delay the other incidents of its batch.

**Test.** `ModelTimelineTest.leaseEndsTheCandidateOfAReturnedRobotUntilItsSpoolHasArrived`.

**Limit.** No snapshot has that silence. A replica that loads one between the reconnection and the arrival of the spool answers as before.
