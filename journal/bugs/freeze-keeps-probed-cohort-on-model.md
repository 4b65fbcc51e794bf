# A freeze kept half of a harmed site on the model

**Found by** a model tester of the core part.

**Symptom.** A cohort in a probe's candidate arm stayed there for the whole window, without a page.

**Cause.** A draw omits frozen cohorts, so they kept their last arm.

**Fix.** At the end of the period they move to the old model if the rise is eightfold. Otherwise the gate pages.

**Test.** `FrozenProbeTest`.

**Cost.** None.
