# The refusal of a revoked key's model named no remedy

**Found by** a model tester of the operator's part.

**Symptom.** After a restore, the baseline of the running model exited with 5, because its signing key was revoked.

**Cause.** The refusal is intended, but did not say that a new registration replaces the signature.

**Fix.** It says so.

**Test.** `RevokedKeyTest`.
