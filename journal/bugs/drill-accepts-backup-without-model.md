# `cluster drill` accepted a backup without a model's file

**Found by** a model tester of the operations part.

**Symptom.** With one bit flipped in an entry's name, the drill called the backup intact.

**Cause.** The copy followed the archive's entries instead of the state's models.

**Fix.** It follows the models, and refuses an archive that lacks a file. For a backup of the state alone, the drill names the
absent models.

**Test.** `ClusterDirectoryTest.drillRefusesAnArchiveWithoutTheFileOfAModel`.
