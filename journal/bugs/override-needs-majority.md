# `koru node override-restart-rule` never reached a server

**Found by** a model tester of the operator part.

**Symptom.** The command exited with 6 in the one situation that it exists for.

**Cause.** Before each slow request the client looked for a leader, with a call that needs a majority.

**Fix.** The override and the rejoin have their own endpoint kind, for which the client probes with the cluster status.

**Test.** `ClusterRecoveryIT.overrideRestoresTheMajorityAfterARestartWhileANodeIsDown`.
