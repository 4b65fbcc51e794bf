# A cut-off controller narrowed a rollback by selector

**Found by** a model tester of the record part.

**Symptom.** A rollback by task reached a controller that lacked an import. The answer was `reverting`, and the new site kept the model for good.

**Cause.** `RevertService` resolved the selector in the local applied state, and the command had only the resulting ids.

**Fix.** `RollBack` has the names and the selector, and the signed order has the request as it was sent. The issuer evaluates it after its log tail, and the state machine again when it saves the order, within the selector of the token (`RollbackScope`). A replica without a leader answers `no_majority` for a cohort or value that it does not know.

**Test.** `OrderControlTest.selectorCoversCohortsThatTheIssuerLacked`, `ReverterTest.isolatedReplicaSavesItsSelectorForASiteThatItLacks`.

**Cost.** Needs feature level 3. An order is longer by its request, about 20 bytes without a selector.
