# A restart of the controllers repeated the declared warm-up

**Found by** a model tester of the core part.

**Symptom.** After a warm-up of 120 s, the controllers restarted in turn. A flood then kept the candidate for 127 s instead of 14 s.

**Cause.** A new gate did not know how many robots had already switched. It took all of them for late ones, each of which restarts its cohort's warm-up. An import that extends a watch, and a refused step, had the same effect.

**Fix.** A gate that reads a switch from the saved state starts from the robots that already report the candidate. They get the part of the warm-up that their mean working time on it has not covered, so a late switch is still excused.

**Test.** `RestartedWarmUpTest`.

**Cost.** That mean includes a cohort's earlier periods on the candidate. After a restart, its warm-up then counts from the decision, not from its robots' switch.
