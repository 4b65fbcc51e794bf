# An unsaved rollback stopped robots whose only fallback was revoked

**Found by** a model tester of the fixes to decisions.

**Symptom.** After v1 and v2, a downgrade to v1 was promoted and rolled back. A rollback of v2 without a majority returned a robot to v1, as the saved one does. When its agent reconnected, the robot stopped.

**Cause.** The gateway repeats the last saved directive, in which v1 is revoked. Only saving the rollback ends that revocation.

**Fix.** The agent keeps a revoked fallback while it holds rollback orders for every model before it. It leaves that model when such an order is rejected.

**Test.** `RevertOrderTest.unsavedRollbackKeepsTheRobotOnItsRevokedLastFallback` and `robotLeavesTheRevokedFallbackOnceTheRollbackIsRejected`.

**Cost.** None. Agents of earlier releases behave as before.
