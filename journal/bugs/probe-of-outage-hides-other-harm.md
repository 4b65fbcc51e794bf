# The probe of a network outage hid other harm

**Found by** a model tester, from the code.

**Symptom.** After the promotion, 1,000 robots lost their links for 20 minutes, which starts a probe of the fleet. Two minutes after their return, takeovers rose x15. The rollback took a median of 55 minutes and 3,473 excess incidents, in 20 trials.

**Cause.** The detectors ignored probed cohorts. [The same fault](probe-of-stops-hides-other-harm.md) had been fixed only for probes that stops start.

**Fix.** Every pooled probe of silence or crashes yields to suspicions of other incident metrics. The same trials take 210 s and 247 incidents. For x15 at one site, the exposure halves after 208 s instead of 1,058, and after 75 s without an outage.

**Test.** `GateRegressionTest.probeOfAnOutageDoesNotHideOtherHarm`.
