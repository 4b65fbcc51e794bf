# A storage failure hid a stopped robot

**Found by** a model tester of the clients part. It was found by reading: `storage_failed` replaced `out_of_service`, so `rollback
--wait` could exit with 0 instead of 10.

**Cause.** The disk's condition had priority over that of the control process.

**Fix.** `out_of_service` has priority, and its cause names the disk's failure too.

**Test.** `StoppedRobotStatusTest`.
