# An outdated follower judges its old stage (open)

**Found by** a model reviewer, from the code.

**Symptom.** A follower is cut off in an early stage, the majority promotes the model, and then the majority is lost, or has no leader for over 3 s. Harm in the former canaries makes the follower roll back the whole rollout, where the leader would have judged the promoted model.

**Cause.** Only a majority can give the follower the later stage.

**Why it stays.** The follower's gate sees only its canaries on the model. Harm in those cohorts alone and harm in the whole fleet give it the same alarm, and need opposite answers. Not acting, or naming only the canaries, leaves a harmful promoted model on the fleet without a lease until a majority returns. The wide rollback needs real harm on the model, and a retry undoes it.

**Test.** `IsolatedReplicaTest.outdatedFollowerDoesNotRollBackAPromotionForItsFormerCanaries`, expected to fail.
