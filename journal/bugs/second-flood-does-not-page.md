# After one local page, a flood at another site paged nobody for a day

**Found by** a model tester of the core part.

**Symptom.** With probes off, a short flood at one site paged. A flood of safety stops at another, 45 s later, gave only `alarm` decisions, and its robots kept the model.

**Cause.** All alarms of sites and cohorts shared one page a day.

**Fix.** A flood that no probe can take off the candidate pages once a day for each site and metric.

**Test.** `WatchEscapesTest.pagesForEachFloodThatNoProbeCanTakeOffTheCandidate`.

**What failed.** Exempting every rise of x25 gave eight pages for one site, because each of its cohorts has its own alarm. Smaller rises than floods still share the daily page.
