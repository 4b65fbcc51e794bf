# A restore after another restore or a rebuild lost the present nodes

**Found by** a model tester of the recovery fixes. The fix of [restore-keeps-nodes-of-older-backup](restore-keeps-nodes-of-older-backup.md) caused it; no release had it.

**Symptom.** An operator restored an older backup, or rebuilt from it, and then restored a newer one. If the nodes had changed between the two backups, the cluster got the
newer backup's nodes instead of those that ran. A controller that this backup lacked refused the restore.

**Cause.** The restore compares the last change of the nodes in the two audit logs. The first restore or rebuild had the present nodes, but the audit log of the older backup.

**Fix.** Both add the audit entry `node.recover`, with the time at which their nodes last changed. A controller that the backup lacks keeps the nodes of its later log in any case.

**Test.** `ControllerRestoreTest` (`restoreOfALaterBackupKeepsTheNodes...`, `rebuiltControllerAcceptsABackupThatLacksIt`).
