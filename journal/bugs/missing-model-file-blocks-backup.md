# A model file that no controller had blocked every backup

**Found by** a model tester of the storage part.

**Symptom.** All controllers had lost the file of an unused model. `cluster backup` exited with 6 and wrote nothing, and `cluster status` had no warning.

**Cause.** The first failed download ended the backup. The status checked only the models that a cohort runs.

**Fix.** The backup saves the state and the other models, records which ones it lacks, names them and exits with 11. `restore`, `rebuild` and `drill` accept it, and name them too.
The status warns of every stored model that no reachable controller has.

**Rejected.** Exit code 0 with a warning: a job that then deletes older backups could delete the file's last copy.

**Test.** `ClusterCommandsIT.backupSavesTheStateAndTheOtherModelsIfNoControllerHasAFile`, `ClusterServiceTest.warnsOfAnUnassignedModelThatNoControllerHas`.

**Cost.** A new exit code. Each missing model delays the backup by `--retry-seconds`. Earlier releases refuse such a backup as damaged.
