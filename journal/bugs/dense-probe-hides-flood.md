# A probe of a measured value hid a flood of takeovers

**Found by** a model tester of the core part.

**Symptom.** After the promotion, a value tripled on both models, which started a probe of all sites. One site then had a takeover per robot and second on the candidate: 452 in 150 s, without a probe, page or rollback.

**Cause.** The flood rule and the detectors skipped probed cohorts, and a dense probe tests no incidents. [The earlier fix](probe-hides-flood-of-another-metric.md) covered only probes of incidents.

**Fix.** They keep watching the cohorts of a dense probe, and their suspicions take cohorts from it.

**Test.** `WatchEscapesTest.incidentsTakeTheirCohortsFromAProbeOfAMeasuredValue`.
