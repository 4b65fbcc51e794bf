# The history checker took a promotion for a probe's old arm

Found by the project's own measurements: seed 50 of `SeedRunTest` at a039a952 failed with `OLD_ARM_IGNORED`.

**How it showed.** A robot ran model 3 as its known-good model. Its directive then named model 4, a later promotion, with
model 3 as the first fallback. The robot's disk returned errors for 40 s, so it entered model 4 after the revert deadline.

**Cause.** The checker was wrong. A probe of model 3 had ended when the next rollout took its cohort, which saves no
`PROBE_CLEAR`. The checker still counted model 3 as probed, although even its watch had ended, and applied the deadline of
a revert. P4 sets none for entering a newer model, which needs a readable file and a grant.

**Fix.** `DecidedModels` exempts one change: from the known-good model to one that the decision log promoted later. A
demotion to an earlier model, and the withdrawal of a candidate, keep the deadline. The product is unchanged.

**Test.** `DecidedModelsTest.acceptsASlowChangeFromAProbedModelToALaterPromotion`. The two tests after it cover the changes
that keep the deadline.
