# A `bool` as a count lost only the reports with events

**Found by** a model tester of the clients part.

**Symptom.** With `takeover_count=True`, 30 critical takeovers rolled nothing back.

**Cause.** The Python client omitted `False` and sent JSON `true`, which the agent refuses.

**Fix.** The client converts every whole-numbered count to an integer, also in `counters`.

**Test.** `test_counts_of_other_types_become_integers`.
