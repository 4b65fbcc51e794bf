# An open probe hid a flood

**Found by** a model tester of the core part, and the project's own measurements.

**Symptom.** A short rise started a probe of the fleet. One of the cohorts that it left untouched then had 480 takeovers in 240 s, without a probe or page. In a simulated trial, a site's probe of silence hid a flood for 100 minutes.
The candidate's arm of a probe of a small rise also kept a flood for the rest of its period, and in a freeze window until that ended.

**Cause.** A flood took cohorts only from a probe of another metric with a suspected ratio of under 8. Every probe of an outage states 12.

**Fix.** A flood of a cohort or site takes its cohorts from any pooled probe, also in a freeze window. Only if a pooled scope floods does the probe keep those that it switches, because its arms then decide for the whole scope.
A local probe yields too, unless it is already one of a large rise in a flooding metric. No flooding cohort is left untouched.

**Test.** `PreemptedProbeTest`.

**Cost.** The ended probe's evidence is lost.
