# After a restore on a clock that was ahead, later recoveries were ignored

**Found by** a model reviewer, from the manual.

**Symptom.** Gateways followed a generation from the future. Once its node was lost, no restore or recovery on another node exceeded it, and the status advised checking a clock that was right.

**Cause.** A generation is the time of the recovery, and exceeded only those that the node's own log knew.

**Fix.** A controller stores the latest generation in the heartbeats that it lacks, and the `cluster recover` that the status prints exceeds it. A generation that only robots know is not used,
because one robot could exhaust the numbers.

**Test.** `ControllerRestoreTest.recoveryExceedsTheGenerationOfARestoreOnAClockThatWasAhead`.
