# A restart of the agent lost a crash

**Found by** a model tester of the clients part. A canary crashed without a link and was restarted. The gate never learned of the
crash.

**Cause.** Signals were only in memory.

**Fix.** The state file holds the newest 32 unacknowledged signals of failures. The next run sends them with their original boot
and sequence number, by which the partition deduplicates them.

**Regression.** A second model tester found that the copy of a disk image sent the original's signals. The partition then took the
copy for an owner of that boot, and stored 22 reports twice. An agent now drops the signals of another robot id at its start.

**Test.** `StatusCauseTest`, `SpoolOwnerTest`, `GatewayReportTest`.

**Cost.** One optional field. A gateway of an earlier release ignores it, so a signal whose acknowledgement was lost before a
restart can count twice during an upgrade.
