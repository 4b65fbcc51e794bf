# A client that only reported while idle never started a preload

**Found by** a model tester of the clients part, from the code.

**Symptom.** After `load_timeout_seconds`, that counted as a crash of the candidate.

**Cause.** Only the calls that select a model or ask for a due revert read assignments.

**Fix.** A report reads them too, if nothing has for 5 s.

**Test.** `test_robot_that_only_reports_still_preloads`; `test_robot_that_only_reports_still_loads` in C.
