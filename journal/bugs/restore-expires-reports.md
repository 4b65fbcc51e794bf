# A restore shortened the retention and deleted reports

**Found by** a model tester of the operator part.

**How it showed.** The retention was raised to 45 days after a backup. Restoring that backup deleted all reports of 35 days at once.

**Cause.** Partitions copied the retention from every view, including the first of a restored generation.

**Fix.** The settings record the generation in which an operator set the retention. In any other generation, a partition keeps the longer of its own and the setting.

**Test.** `ReplicaRecoveryTest.onlyAnOperatorOfTheRestoredGenerationShortensTheRetention`, `ReportServiceTest.settingTheRetentionRecordsItsGeneration`.

**Cost.** The field needs feature level 3. On controllers that were ever restored, a shorter retention that is set at level 2 must be set again at level 3.
