# A promotion that followed the backup was not watched

**Found by** a model reviewer, from the code.

**Symptom.** After a restore and a baseline of the promoted model, no gate watched it.

**Cause.** The restore ended the rollout and discarded its gate plan. A rollout that started after the backup was lost altogether.

**Fix.** The restore keeps the plan, and keeps the monitored rollouts that only the node's own log has in `lost_rollouts`. A baseline of the model promotes that rollout
(`LostPromotions`), and the watch starts anew from the plan. The history then shows a promotion after the restore's rollback. The time of the lost promotion is unknown, so critical events that have already arrived are taken as judged.

**Still open** if no log has the rollout. Its specification is then lost, and two fleets that look alike need opposite answers: one whose rollout had the default
watch, and one whose rollout was in shadow mode, had no watch or declared a warm-up, where a default watch would roll back without consent. A plan that names cohorts or
metrics which the backup lacks is dropped too, because their ids may be reused.
A gateway that outlives the controllers' disks could keep the plan, but would get it with its view and write it before it acknowledges an order. That was not built.

**Test.** `ControllerRestoreTest.gateWatchesAPromotionThatFollowedTheBackup`. Expected to fail: `ControllerKnownIssuesTest.rolloutThatNoSurvivingLogHasIsWatchedAfterTheRestore`.

**Cost.** A log rule and a state field of feature level 4. The plans stay in the state if no baseline uses them.
