# `rollback --site` on a restarted controller omitted a cohort

**Found by** a model tester of the decisions part.

**Symptom.** The last entry of the controller's log was an import. The rollback was saved without the cohort that it added.

**Cause.** `RevertService` resolved the selector in the local applied state, and the command had only the resulting ids.

**Fix.** `RollBack` has the names and the selector, and the signed order has the request as it was sent. The issuer evaluates it after its log tail, and the state machine again when it saves the order, within the selector of the token (`RollbackScope`). A replica without a leader answers `no_majority` for a cohort or value that it does not know.

**Test.** `OrderControlTest.selectorCoversCohortsThatTheIssuerLacked`, `ReverterTest.isolatedReplicaSavesItsSelectorForASiteThatItLacks`.

**Cost.** Needs feature level 3. An order is longer by its request, about 20 bytes without a selector.
