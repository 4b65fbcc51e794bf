# New partitions had no data-age gauge

**Found by** a model tester of the API part.

**Symptom.** After a split to four partitions, `/metrics` had `koru_controller_data_age_seconds` for two, so
`KoruPartitionWithoutLeader` could not fire for the others.

**Cause.** `ControllerMetrics` registered the gauges once, at the start of the process.

**Fix.** Each refresh adds the missing gauges, and removes those of partitions that a restore has erased.

**Test.** `ControllerMetricsTest`.
