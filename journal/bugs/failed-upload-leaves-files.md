# A refused upload left gigabytes that no command could free

**Found by** a model tester of the public interfaces. A release of fourteen files of 100 MiB was refused on a disk of 1,300 MiB. 1,100 MiB stayed,
also after a restart, and the node stored no more reports.

**Cause.** The space was checked for each file, and each file got its final name before the release was registered. Files were deleted only
when a registered model was. So every failure after the first file leaked: a wrong digest, a lost connection, a refused baseline, a name that a
concurrent upload took, a missing majority or a killed leader. After the announcement, the leak was on every controller.

**Fix.** An upload announces its model in the decision log before it writes a byte, and reserves the space for all missing files. Each controller
deletes whatever no registered or announced model has. The leader withdraws the announcement at once after a failure, and after 10 minutes
without a request. A registration fails if its announcement is gone, because its files may be too.

**Rejected.** Deleting the files in the failing request: that misses kills and the followers, and can delete a file that a concurrent upload shares.
Deleting an interrupted upload at once: 15 GB would start over after every failover.

**Test.** `UploadCleanupTest`, `UploadServiceTest`.

**Cost.** An interrupted upload occupies its space for up to 10 minutes, unless another one needs it. After a restore, the controllers delete the
files of the models that the backup lacks.
