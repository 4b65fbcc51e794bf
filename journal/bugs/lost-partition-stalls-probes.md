# One lost partition stalled every probe

**Found by** a model tester of the core part.

**Symptom.** With two of five nodes down, half of a harmed site kept the model without a verdict, although its own partition worked.

**Cause.** Probes advanced only while the data of all partitions was fresh.

**Fix.** A period needs fresh data only of its own cohorts. After a minute without, it is discarded unscored, the cohorts without data get the old model, and the probe draws among the others.

**Test.** `StaleProbeTest`.

**Cost.** An outage of over a minute costs a probe one period, and some of its cohorts a switch.
