# The history checker forbade a stop that no product can avoid

**Found by** the project's own measurements: seed 70 of `SeedRunTest` at `1899d54f` failed with `ROBOT_STOPPED`.

**How it showed.** A robot was moved to a cohort that had rolled back both of the robot's fallbacks. Its model was recalled 0.9 s later, while the gateways were still fetching the new cohort's only fallback. The robot stopped for 2 s.

**Cause.** The checker was wrong. It forbade every stop, but a rollback must only spare a robot that has a usable model.

**Fix.** It accepts a stop within 30 s after the robot learned of a move, if the new cohort can use neither the known-good model nor a fallback of the former one. It still rejects [the stop of a moved robot with an older model](moved-robot-ignores-older-fallback.md). The product is unchanged.

**A second form.** In seed 303746, the moved robot stored a model that the new cohort had forgotten, because its history has only 8. The checker now knows that limit, and counts only the cohort's own promotions and those before its first decision.

**A third form.** In seed 504788, the new cohort had been imported during a rollout, and so never got its model. The checker took every promotion for one of all cohorts. If a promotion omits the cohort,
and the directive lists the whole history without that model, the model is now unusable.

**Test.** `DecidedModelsTest.acceptsAStopOnlyIfARecentMoveLeftNoUsableModel`.
