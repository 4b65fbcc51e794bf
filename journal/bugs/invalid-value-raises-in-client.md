# A measured value of the wrong type raised in the Python client

**Found by** a model tester of the clients part.

**How it showed.** `send_report` raised for `None` among the `values`, or for a single number instead of a list. The control process exited, its report was lost, and the model got a crash.

**Cause.** The [fix for counters](invalid-counter-raises-in-client.md) left out the measured values.

**Fix.** A value that is no number becomes null, which the agent omits and names. A single number is a series of one.

**Test.** `test_value_that_is_no_series_of_numbers_keeps_the_rest_of_the_report` in `clients/python/tests/test_runner.py`.
