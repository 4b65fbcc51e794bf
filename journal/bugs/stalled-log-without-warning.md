# A controller that could not write its log looked healthy

**Found by** a model tester of the storage part.

**Symptom.** With 200 KiB free, the status had no warning, so stopping another controller stopped all decisions.

**Cause.** The only signal was a probe that writes one byte. The log writer logged its failure and nothing else.

**Fix.** Every replica reports failing loads, log writes and snapshots. The status warns about them, and a controller's
`/startupz` fails.

**Test.** `StorageFailureTest.statusReportsAStalledLogUntilItIsWritten` and
`ClusterServiceTest.controllerThatCannotWriteItsLogIsUnhealthy`.
