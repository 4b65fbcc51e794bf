# A recall without `--confirm` was saved and stopped every robot

**Found by** a model tester of the record part.

**Symptom.** A cut-off controller accepted the recall because it still saw a fallback. Robots relayed the order, and the majority saved it.

**Cause.** The leader rebuilt the command of a robot's copy as confirmed, and without its idempotency key.

**Fix.** The signed order has the confirmation and the issuer's generation. Only an order from before a restore counts as confirmed. The rebuilt command keeps its key, so a repetition is audited once.

**Test.** `OrderControlTest.robotsCopyOfARecallDoesNotConfirmIt`.

**Cost.** Needs feature level 3.
