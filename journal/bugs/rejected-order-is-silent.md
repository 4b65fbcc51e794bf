# Robots returned to a recalled model, although no further command was needed

**Found by** a model reviewer, from the manual's history: `7ed38c35` promised that an order which was answered with `reverting` is saved.

**Symptom.** A cut-off controller answered a recall with `reverting`. The majority knew that one cohort had no fallback, and rejected the whole recall for lack of `--confirm`.
Every robot returned to the model. Neither a decision nor a page said so, as for the order of a revoked token.

**Cause.** A rejected order was only settled.

**Fix.** Every rejected order pages. A recall that only lacks its confirmation is saved as a rollback of the model in every cohort that needs none, and is audited as `model.recall_partially`.
The page lists the other cohorts.

**The promise cannot hold for the rest.** A cut-off controller has the same state whether or not the majority has since revoked the token, or removed a fallback. It must answer `reverting` in the
second case, or no revert works without a majority. Saving the order in the first would let a revoked token decide, or stop robots
[without a confirmation](relayed-recall-skips-confirmation.md). `7ed38c35` rejected the orders of revoked tokens too.

**Test.** `OrderControlTest.rejectedRecallStaysInForceWhereItNeedsNoConfirmation` and `orderOfARevokedTokenOnlyPages`.

**Cost.** A log rule of feature level 5. A page can now have no rollout.
