# An import followed by a baseline skipped the gate

**Found by** a model tester of the access fixes. It is [import-skips-gate](import-skips-gate.md) with its steps in another order.

**How it showed.** An operator token moved 400 robots into cohorts without a known-good model, and then gave those a baseline. The whole fleet switched to an untested model.

**Cause.** The import switched no robot to a model, and the policy limited a baseline only after a recall.

**Fix.** The limit of an import also applies to a baseline, for the robots that came from cohorts that never had its model. New robots are not limited.

**Test.** `RolloutRulesTest.baselineDoesNotSwitchTheRobotsThatImportsHaveMoved`.

**Cost.** A baseline with another model for many retrofitted robots needs an admin, or a token in `override_tokens`.
