# A stage could draw frozen cohorts while a site was probed

**Found by** a model reviewer, from the code.

**Cause.** The check for freeze windows counted the controls of a probed site as available. The draw omits them, and then had too few cohorts outside the freeze.

**Fix.** Both count the same cohorts.

**Test.** `FrozenProbeTest.holdsAStageWhoseOnlyUnfrozenControlsAreProbed`.
