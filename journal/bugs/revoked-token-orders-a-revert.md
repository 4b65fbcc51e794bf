# A cut-off controller orders a revert for a revoked token (open)

**Found by** the project's own tests.

**Symptom.** A controller that missed a token's revocation answers that token's rollback with `reverting`, and robots leave the model. They return once the majority rejects the order.

**Why it remains.** A rollback must work without a majority. A cut-off controller has the same state whether or not the others have revoked the token since, so it would have to refuse every token. A check by a gateway that reaches the majority was not tried.

**Test.** `ReverterTest.isolatedReplicaSendsNoOrderForARevokedToken`, an expected failure. `orderOfARevokedTokenIsSettledWithoutARollback` covers the rejection.
