# A settled order's id was reused

**Found by** a model tester of the fixes to decisions, from the code.

**Symptom.** A rollback of a start that was never committed was settled. The start was then repeated under the same name, and its suspension or a follower's rollback counted as settled, so no robot got it.

**Cause.** Every attempt of a start gets the same rollout id, and the id of an order without an idempotency key follows from it.

**Fix.** If a cohort has or has revoked the model, which is so after such an order, the rollout's id also depends on the number of settled orders.

**Test.** `ReverterTest.settledOrderDoesNotMatchALaterRolloutOfTheSameName`.

**Cost.** Two attempts of a retry or downgrade get different ids if an order is settled between them.
