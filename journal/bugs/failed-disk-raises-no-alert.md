# A failed disk or archive raised no alert

**Found by** a model tester of the manual part.

**Symptom.** `koru cluster status` warned of a gateway's read-only disk or an unusable archive, but no Prometheus alert was pending.

**Cause.** `KoruStorageProblem` read only the gauge of a partition replica's own storage.

**Fix.** The gauges `koru_disk_problem`, `koru_ingest_archive_problem` and `koru_ingest_halted` export the other conditions, and the rule
reads them.

**Test.** `DiskProbeTest`, `IngestMetricsTest` and `alerts.test.yaml`.
