# A seed compared timelines that a new cluster had written at feature level 2

**Found by** the project's own measurements, in one of the random seeds.

**How it showed.** The majority stopped 1.5 s after the start. The timelines then had the installed model from 12 to 25 s instead of from 2 s.

**Cause.** A simulated cluster begins at level 2, as [real ones did](new-cluster-starts-with-old-rules.md), and the outage delayed the raise. That level's log rule dates a model by the first late block that arrives, and must stay as it is for replay.

**Fix.** The checker compares timelines from the audited time of the raise. Level 3 has the [fix of the rule](timeline-ignores-spooled-reports.md).

**A second form.** In seed 302739 at `1899d54f`, level 2 dropped a status, and the error outlasted the raise until the robot's next status. So the checker compares a period that began over 8 s before the raise only from that status. Usually the raise comes within 2 s.

**Tests.** `SeedRunTest` and `ExactTimelinesTest`.
