# `cluster stop` stopped nothing through a symbolic link

**Found by** a model tester of the manual part.

**Symptom.** It printed "Stopped 0 nodes." and exited with 0.

**Cause.** A process was recognized by the text of its directory argument.

**Fix.** The directories are compared as files. `cluster start` also refuses a node whose data directory another process has
locked, instead of overwriting its pid file.

**Test.** `ClusterRecoveryIT.stopFindsTheNodesThroughASymbolicLink`.
