# Leaks in a site or small class escaped

**Found by** the project's own measurements.

**Symptom.** Takeovers x5 in one task, once a robot had run the candidate for 6 hours, escaped in 19 of 20 trials at 500 robots. Each cohort was probed three or four times.

**Cause.** A probe's first switch ends a leak, so the probe cleared. A longer washout followed only if the rise returned within 4 hours, or in a pooled probe of 12 or more cohorts.

**Fix.** `LeakSuspicion` records each rise that ended with its probe. Once they recur in half of a scope, its next probe waits until both arms have the age at which they were found, and takes over the narrower probes.

**Test.** `WatchEscapesTest.revertsALeakAtOneSiteOnlyIfTheOldModelLacksIt`.

**Failed first.** Forgetting a site's rises when its probe started kept a fleet-wide leak in site probes, which `ProbesTest` showed. A short washout also erased the record, and a narrower probe kept its cohorts: 14 of 20 trials escaped, against 6 without that. The next version made a fleet-wide leak of 12 hours escape in 14 of 20 trials, against 3 before it: a probe of a mild rise restarted the oldest cohorts, and the shortest recorded age was too short a washout. Such a probe now spares the oldest quarter, and the washout is the median age.

**Remains.** A pair of cohorts gives at most one bit per period, and a period must outlast the leak. Six cohorts and a leak of 6 hours therefore need a day or more after the second rise. Comparing restarted cohorts with running ones is faster, but [rolls back a good model](../watch-escapes.md#leaks) if both models leak.
