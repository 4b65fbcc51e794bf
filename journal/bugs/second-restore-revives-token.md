# A second restore made a revoked token valid again

**Found by** a model tester of the operator part.

**Symptom.** After the restore of an old backup and then of a newer one, a token that was revoked after both worked again.

**Cause.** The first recovery dropped the names of tokens and signing keys that its state lacked, and the gateways then deleted
their copies.

**Fix.** The state keeps those names, publishes them with the other revocations, and refuses to reuse them. A gateway keeps its
old view until the current one has all of its names. A restore also takes the revocations of the log that it replaces.

**Test.** `RecoveryControlTest.revokedNamesThatTheBackupLacksSurviveASecondRestore`, from backups of levels 2 and 3.

**Cost.** A log rule of feature level 3.
