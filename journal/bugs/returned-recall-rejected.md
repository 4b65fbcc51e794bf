# After a rebuild, revoking a token again erased its saved recalls

**Found by** a model tester of the leads part.

**Symptom.** The operator repeated a token's revocation before the robots returned that token's recall. The order was rejected, and the model could run again.

**Cause.** The state machine checked every order against the present revocations.

**Fix.** It does not check the token of an order from an earlier generation, which may have been saved while the token was valid.

**Test.** `OrderControlTest.returnedRecallIsSavedAlthoughItsTokenIsRevokedAndItsFallbackIsLost`.

**Cost.** An order of a revoked token that was unsettled at the loss is saved too. An order from below feature level 3 gets this rule only once the restored cluster has that level.
