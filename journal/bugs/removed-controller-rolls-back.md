# A removed controller rolled back the fleet after the watch

**Found by** a model tester of the core part.

**Symptom.** A controller kept running after `node remove`. Long after the watch had ended, its gate sent an order that the leader saved.

**Cause.** It had no leader, so it acted on alarms, with the state of its removal.

**Fix.** A replica that is not in its own topology does not act. One that missed its removal is stopped by the rule for outdated followers.

**Test.** `IsolatedReplicaTest.removedControllerSendsNoOrder`.

**Cost.** None.
