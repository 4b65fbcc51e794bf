# A revert with hooks waited for a read of the fallback

**Found by** a model tester of the record part. With a model of 256 MiB on a starved core, `activate` started up to 155 s after
the loss of contact.

**Cause.** The agent and the watchdog both read the whole file between the deadline and the hook.

**Fix.** Each verification records a fingerprint of inode numbers, sizes and change times. A revert compares only that, and the
agent reads the content after the hook. While a candidate runs, a changed fingerprint causes a new verification.

**Test.** `HookSwitchTest`.

**Cost.** `activate` can be given a file whose damage changed no metadata. The agent stops the robot when it has read the file.
