# A leader that was cut off during a confirmation rolled back a good model

**Found by** a model tester of the core part.

**Symptom.** Takeovers rose x16 on both models, and a saved probe moved the fleet to the old model. The leader then lost its links for 5 s, and signed an order for the whole rollout.

**Cause.** A replica that could save no step for a second ordered its deferred rollbacks, even if their probe was saved. The confirmation of one canary did the same.

**Fix.** Once the probe is saved, such a replica orders a rollback only if its counts show that the rise has ended on the old model, or that the robots have worked on the candidate for another 8 s.

**Test.** `cutOffLeaderOrdersARollbackAfterASavedProbeOnlyOnEvidence` in `GrossHarmConfirmationTest`, and its counterpart in `FloodReversalTest`.

**Cost.** If the majority is lost after a probe is saved but before any gateway has it, the order follows after 8 s instead of 1 s.
