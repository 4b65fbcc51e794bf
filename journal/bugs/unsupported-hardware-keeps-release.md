# A robot kept its former hardware's files if the release had none for its new revision

**Found by** a model tester of the clients part.

**Symptom.** After a move from revision a to c, it ran the weights for a with the condition `normal`.

**Cause.** The agent recognized outdated files only by the manifest, which the new cohort's directive lacks.

**Fix.** A slot records whether it has files for one revision. The agent drops such a slot, as after a recall, once the revision differs and
the directive does not name the release.

**Test.** `KnownGoodVerificationTest.robotLeavesAReleaseThatItsNewHardwareRevisionLacks`.

**Cost.** A robot whose new cohort has another model is out of service until it has that.
