# A partition's failed proposal kept leases from being renewed

**Found by** a model tester of the core part, from the code.

**Symptom.** A leader lost its majority while it added a moved robot. Once it led again, it reported the gate as unreachable until the next decision, so canaries reverted.

**Cause.** The failure was cleared only by a new view or another such robot.

**Fix.** After a failure, the configuration is compared again.

**Test.** `IngestNodeTest.reportsTheGateAsReachableAfterAFailedProposalOfAMovedRobot`.
