# A probe cleared a model that its robots did not run

**Found by** a model reviewer, from the code.

**Symptom.** A site had ten times the takeovers. Its probe cleared while the robots could not run the candidate, as after their leases expire.

**Cause.** A period counts after a timeout even if no robot switches, and its totals are by arm, not by model.

**Fix.** A period in which the candidate's arm ran the candidate for under half of its working time adds nothing toward a clear. The harm tests still
score it: dropping periods by their draw would make them inexact. Probes of crashes and silence are exempt, because those take robots off the model.

**Test.** `InterruptedProbeTest.doesNotClearWhileItsRobotsCannotRunTheCandidate`.

**Cost.** Such a probe lasts until its robots switch, or ends undecided.
