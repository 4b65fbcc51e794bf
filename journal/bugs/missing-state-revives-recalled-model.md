# A missing state file brought a recalled model back

**Found by** a model tester of the robot part. The agent installed `installed_model` again.

**Cause.** A missing file meant the first start.

**Fix.** It counts as corrupt if the addresses, the spool or the state's copy show an earlier contact.

**Test.** `UnreadableFileTest`.
