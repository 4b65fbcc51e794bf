# A probe left gross harm on its untouched cohorts

**Found by** the sweep of `FloodRuleTest`, once it covered one task and up to 310 sites.

**Symptom.** At three sites, takeovers rose x300 in one task after the promotion. Most of its cohorts still ran the candidate after ten minutes, although x100 was cut in 151 s.

**Cause.** A pooled probe leaves a third of its cohorts untouched to find leaks, however large the rise.

**Fix.** A probe of x25 or more has no such cohorts.

**Test.** `FloodRuleTest.cutsMoreHarmNoLater`.

**Cost.** A leak that starts at x25 or more is confirmed only when it returns after the probe.
