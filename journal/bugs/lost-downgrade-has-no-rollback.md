# After a restore, the rollback of a downgrade did nothing

**Found by** a model tester of the operator's part, from the code; the project's own property test then showed it.

**Symptom.** The promotion of an older model had followed the backup. After its baseline, the rollback succeeded and every cohort kept the model.

**Cause.** The baseline resumed the history at the model's earlier entry, without the promotion and without the model that it had replaced.

**Fix.** For a member of an interrupted or lost rollout, the baseline adds that rollout's promotion to the whole history. The same test showed that a cohort could not
declare a fallback whose latest rollout had ended, or a retry that its node's own log had; both are accepted now.

**Test.** `RestoreHistoryTest`, which restores the middle of 300 random histories.

**Cost.** A log rule of feature level 5.
