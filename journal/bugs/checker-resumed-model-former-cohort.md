# The history checker applied a former cohort's rollback to a moved robot

**Found by** the project's own measurements: seeds 305962 and 306530 at `0aaa4adb` failed with `REVERT_OVERDUE`.

**How it showed.** A robot was moved to a cohort whose known-good model only its former cohort had rolled back. It later returned to that model, as its directive said.

**Cause.** The checker was wrong. It took the robot's cohorts from the model's last grant and from the directives that arrived while the model ran. A resumed model needs no grant, so without such a directive it knew only the former cohort.

**Fix.** For a resumed model, it takes the cohort of the newest directive before the switch instead of the grant's. With both, as at first, a rollback of neither cohort bound the model. The product is unchanged.

**Test.** `TimelyRevertsTest.appliesACohortRollbackToAResumedModelOnlyInThatCohort`.
