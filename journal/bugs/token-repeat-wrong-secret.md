# Repeating `token create` failed, or reported a secret that did not work

**Found by** a model tester of the api part.

**How it showed.** After exit code 7, the repetition refused the existing secret file. Without that file it succeeded, and wrote a secret that the cluster did not have. `webhook create` did the same, and `signing-key create` could not be repeated.

**Cause.** The command always generated a secret, and the idempotency check compares audit records, which omit secrets.

**Fix.** With `--idempotency-key`, the three commands use the secret in an existing file. `--valid-days` counts from the time of that file. The server refuses a repetition whose secret differs from the saved one.

**Test.** `AccessCommandsIT.repetitionSucceedsOnlyWithTheSavedSecret`.
