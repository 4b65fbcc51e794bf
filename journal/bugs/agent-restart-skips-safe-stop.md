# A restarted agent never stopped a control process that hung on a candidate

**Found by** a model tester of the clients part.

**Symptom.** After the restart and a rollback, the `safe_stop` hook did not run in 150 s. Without the restart it ran after 20 s.

**Cause.** Only a withdrawal within one run of the agent started the revert's timer.

**Fix.** The state records that a revert is pending when a run ends. The next agent resumes its timer if that control process is still marked as
attached. Stopping every process that does not return was rejected: an upgrade of the agent would stop robots in long tasks on their known-good model.

**Test.** `RestartedRevertTest`.

**Cost.** One field in the agent's state. A canary's control process that exits while no agent runs causes a safe stop, unless another attaches within 20 s.
