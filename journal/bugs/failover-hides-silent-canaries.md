# Canaries that went silent just after a node failed were never noticed

**Found by** a model tester of the core part.

**Symptom.** One of three nodes was killed, and 6 s later all canaries stopped for good. There was no rollback, page or hold.

**Cause.** For 20 s after such a failure, a robot that times out is marked offline, and an offline robot never times out again.

**Fix.** From feature level 4, the partition remembers that the robot was working, and marks it silent if it has not returned 10 s after that time. It adds no incident, because those of a whole gateway's robots would look like gross harm.

**Test.** `AvailabilityRulesTest.judgesASilenceThatOutlastsAFailureOfAGateway` and `SummaryApplierTest.marksRobotsThatDoNotReturnFromALostGatewayAsSilent`.

**Cost.** One field in the partition's snapshot.
