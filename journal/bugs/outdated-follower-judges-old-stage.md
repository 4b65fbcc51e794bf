# An outdated follower judges its old stage (open)

**Found by** a model reviewer, from the code.

**Symptom.** A follower is cut off in an early stage, the majority promotes the model, and then the majority is lost, or has no leader for over 3 s. Harm in the former canaries makes the follower roll back the whole rollout, where the leader would have judged the promoted model.

**Cause.** Only a majority can give the follower the later stage.

**Attempt.** The follower does get the counts of all cohorts. A variant named only its canaries if their rate on the model was over three times that of the other cohorts.
It was run on 40 cohorts of 10 robots, with harm in the 10 former canaries, for 600 s and one seed each:

| Takeovers in the former canaries | Leader, or up-to-date follower | Variant |
|---|---|---|
| x10 or x30 | No order | 10 cohorts |
| x300 | Whole rollout | 10 cohorts |
| x300, and ten minutes later in all other cohorts instead | Not run | 10 cohorts; the other 30 keep the model |

**Why it stays.** The variant was not kept, because of the last row. Canaries are drawn at random and have had the model for longest, so harm that builds up shows in them first. At the alarm, that looks
the same as local harm, and needs the opposite answer: once the canaries have left, the follower has no test for the others, and a promoted model has no lease. The wide rollback needs real harm on the model, and a retry undoes it.

**Test.** `IsolatedReplicaTest.outdatedFollowerDoesNotRollBackAPromotionForItsFormerCanaries` is expected to fail. `outdatedFollowerTakesALeakingPromotionOffTheWholeFleet` fails with the variant.
