# A counter that was no number raised an exception in the Python client

**Found by** a model tester of the fixes, from the code.

**Symptom.** `send_report` raised `TypeError` for `None` in `counters`. Earlier clients sent the report, and the agent omitted that counter.

**Cause.** The [conversion of counts](boolean-count-hides-events.md) assumed a number.

**Fix.** Any other value is sent as null.

**Test.** `test_counter_that_is_no_number_keeps_the_rest_of_the_report`.
