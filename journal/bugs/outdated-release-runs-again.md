# A release with another revision's files could run again

**Found by** a model reviewer, from the code.

**Symptom.** After a change of its hardware revision, a robot ran the former files if its agent restarted offline. If the revision changed back during the download, it could load the other revision's.

**Cause.** The agent derived that a slot was outdated from its latest directive alone.

**Fix.** The slot is marked as outdated, durably, until its files are staged again.

**Test.** `KnownGoodVerificationTest.outdatedReleaseIsStagedAgainAfterAnOfflineRestartOrAMoveBack`.
