# The second of two unsaved rollbacks with one key was undone

**Found by** a model tester of the API part, from the code.

**Symptom.** Two controllers without a majority each answered `reverting` for another site. The majority saved one, and the robots of the other returned to the model.

**Cause.** The second order was rejected for its idempotency key, which its issuer could not have known to be used.

**Fix.** An order whose key belongs to another request is saved without the key.

**Test.** `ReverterTest.twoUnsavedRollbacksWithOneKeyAreBothSaved`.

**Cost.** Needs feature level 4.
