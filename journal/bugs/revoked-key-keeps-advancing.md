# A model of a revoked key advanced to the whole fleet

**Found by** a model tester of the API part.

**Symptom.** After `signing-key revoke`, an active rollout of the key's model went from 1 to 100 cohorts and was promoted.

**Cause.** Only registrations, starts and baselines checked the signer. The gate's steps checked nothing.

**Fix.** From feature level 3, the state machine pauses every running rollout whose model has a revoked signer, so the gate cannot
advance it. A token's resume or advance is refused at every level.

**Test.** `RevokedKeyTest`.
