# The dashboard offered no rollback of a rollout that a restore had ended

**Found by** a model tester of the operator's tools, from the code.

**Symptom.** The page showed the rollout as rolled back and had no button, although robots can have its lost promotion. The command line worked.

**Cause.** The button depended only on the rollout's state.

**Fix.** It also appears if the rollout's last rollback is the restore's own, which has log index 1.

**Test.** `dashboard-actions.test.js`, "a rollout that a restore has ended offers a rollback".
