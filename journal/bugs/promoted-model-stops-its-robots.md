# A promoted model that shut its robots down, or cut their links, stayed

**Found by** the project's own measurements.

**Symptom.** An orderly shutdown by the candidate gave no rollback and no page in 20 of 20 trials. If it took every link down, the gate paged and probed, but did not roll back.

**Cause.** An orderly stop was no evidence at all, however often it recurred, and a probe could not see it.

**Fix.** A probe of silence counts stops in both arms, and its periods outlast the time after which the robots have been stopping. `StopLoopRule` starts one when robots stop again within an hour of their return. `ShutdownRule` starts one, and pages, when a pooled scope that works around the clock has been off for 10 minutes.

**Test.** `StopRulesTest`: robots that are started again after 10 s to 20 minutes, in the fleet and at one site; shifts, shutdowns and outages on both models.

**Cost.** A fleet that works around the clock on weekdays gets one page and one probe on its first weekend.

**No fix is possible while no robot returns.** A model that stops every robot at one time, and an operator or a network that does so, send the gate the same reports. A rule that rolls back the first also rolls back a good model in every such outage.
A rollback would reach no more robots than the probe does, which gives each returning robot the old model. `GateKnownIssuesTest` keeps both cases, because the simulator never starts those robots again.
