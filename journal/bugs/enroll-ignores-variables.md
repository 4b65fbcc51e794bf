# `koru agent enroll` ignored the connection variables

**Found by** a model tester of the manual part.

**How it showed.** With `KORU_TOKEN_FILE` set to an enroller token, it enrolled with the admin token of `client.yaml`. It also rejected `--json`, and `koru-agent enroll` exited with 1 on every error.

**Cause.** The command had its own resolution of the connection options.

**Fix.** It shares `ConnectionSettings` and the exit codes with the other commands, and has `--json`.

**Test.** `AccessCommandsIT.enrollmentObeysTheConnectionVariables`.
