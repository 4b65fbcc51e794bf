# With the operator key offline, no node could be added or rebuilt

**Found by** a model tester of the operations part.

**Symptom.** `node add`, `cluster rebuild`, `drill` and `reset-admin-token` exited with 2.

**Cause.** They loaded the operator's private key along with the authorities, although they need only its certificate.

**Fix.** `CertificateIssuer` has the two authorities and that certificate. A drill gets the key only if it is present.

**Test.** `ClusterDirectoryTest.nodesAndDrillsNeedNoOperatorKey`.
