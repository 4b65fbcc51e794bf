# Old replicas accept reports until they learn of a recovery (open)

**Found by** a model reviewer, from the code.

**Symptom.** A partition is recovered on one node, although its other two replicas return. Until that node answers them or the controllers save the recovery, they acknowledge reports, which their rejoin discards.

**Cause.** `cluster recover` runs on a stopped node, so at first only its disk knows the new generation.

**Fix.** None is possible. To the other replicas, the gateways and the controllers, that node is one of three that is down, which the partition must tolerate. The window ends with its
first contact. The old replicas then halt and keep their files until `node rejoin --yes`, and a recovery on one of them keeps their reports instead.

**Test.** Expected to fail: `ReplicaRecoveryTest.reportsThatOldReplicasAcceptBeforeTheyLearnOfARecoverySurvive`.
