# A loaded built-in model failed at the load timeout

**Found by** a model tester of the agent's fixes. A robot without an installed model file was stopped with "the known-good model
failed" after `load_timeout_seconds`, if its control process was idle and had not selected a model yet. No release had this bug.

**Cause.** The new timeout for the known-good model ends with `loaded` or `running`. The agent ignored `loaded` for the empty digest,
which names the built-in model.

**Fix.** The agent records that announcement like any other, and skips only the file check.

**Test.** `SocketControlProcessTest`.
