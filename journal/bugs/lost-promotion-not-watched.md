# A promotion that followed the backup was not watched

**Found by** a model reviewer, from the code.

**Symptom.** After a restore and a baseline of the promoted model, no gate watched it.

**Cause.** The restore ended the rollout and discarded its gate plan. A rollout that started after the backup was lost altogether.

**Fix.** The restore keeps the plan, and keeps the monitored rollouts that only the node's own log has in `lost_rollouts`. A baseline of the model promotes that rollout
(`LostPromotions`), and the watch starts anew from the plan. The history then shows a promotion after the restore's rollback. The time of the lost promotion is unknown, so critical events that have already arrived are taken as judged.

That left out a rollout that no log has, and a plan that names cohorts or metrics which the backup lacks. From feature level 6, each view has the specification of the monitored rollouts,
and gateways return it with their revocations. A baseline of a model that the history lacks saves a promoted rollout with it (`ReconstructedRollouts`), which the leader then plans.
A view that has the promotion without a watch starts none. The record has a new id, so a returned order undoes it like any baseline.

**If no node returns it,** as after a rebuild, the watch has the settings of the latest known rollout, or the defaults. Nothing shows whether the lost one was in shadow mode or declared a warm-up,
so one of two fleets that look alike gets the wrong settings. Leaving both unwatched, as before, let a bad model stay in the common one.

**Rejected.** The plan in the view: it has a history for each cohort, and a gateway writes its view before it acknowledges an order. Planning within the baseline: that would need every partition.

**Test.** `ControllerRestoreTest.gateWatchesAPromotionThatFollowedTheBackup` and `rolloutThatNoSurvivingLogHasIsWatchedAfterTheRestore`, `ReconstructedRolloutsTest`,
`RestoreTest.rolloutThatFollowedTheBackupIsWatchedAndCanBeRolledBack`. Expected to fail in `ReconstructedRolloutsTest`: `firstRolloutThatNoNodeReturnsStaysInShadowMode`, and `downgradeThatOnlyAViewReturnsIsWatched`, for which nothing was built.

**Cost.** Log rules and state fields of feature levels 4 and 6, and a specification for each monitored rollout in the view. The plans stay in the state if no baseline uses them.
A new plan's history includes the time on the model, and [the watch waits for one](rebuild-probes-good-model.md). The watch counts no critical events. A lost downgrade to a model of the history is watched only if the node's own log has it.
