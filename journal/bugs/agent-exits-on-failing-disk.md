# The agent did not start on a failing disk

**Found by** a model tester of the robot part. A failing `fsync`, or one unreadable file, made every start fail.

**Cause.** Errors of `ModelStore.open` and of reading a record file ended the process.

**Fix.** Unreadable pages count as damage. The state, the configuration and the credentials have copies. A spool with a read error
is not overwritten until the disk accepts writes and a second read has failed too, because the error can be transient.

**Test.** `UnreadableFileTest`, `RecordFileTest`, `AgentDaemonTest`.

**Cost.** A change of the state takes four fsyncs instead of two.
