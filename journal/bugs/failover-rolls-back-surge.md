# A leader change turned an unrelated surge into a rollback

**Found by** a model tester of the core part.

**Symptom.** After the promotion, takeovers rose x16 on both models, and a probe moved the fleet to the old model. The leader was killed 8 s later. Its successor rolled back within 2 s, although the surge continued.

**Cause.** Only the leader knew that the probe stood for a deferred `gross_harm` alarm. The successor had the alarm too, could start no second probe, and so rolled back.

**Fix.** The successor recognizes the saved probe by its postponed first draw, and continues the confirmation from its start. That of one canary continues likewise.

**Test.** `GrossHarmConfirmationTest.newLeaderRollsBackOnlyIfTheRiseHasEnded`.
