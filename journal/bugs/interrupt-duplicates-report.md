# A signal handler's exception made the Python client send a report twice

**Found by** a model tester of the clients part.

**Symptom.** 14 and 22 of 300 exits by `KeyboardInterrupt` stored one report twice.

**Cause.** The exception came between `send` and the removal of the sent bytes, and `close` sent them again.

**Fix.** Each transfer and the update of its queue are one chain of built-in calls, between which the interpreter runs no handler. Dropping
the queue after an exception would have lost reports instead.

**Test.** `test_exception_of_a_signal_handler_sends_no_report_twice`, which raises at every call and return in `send_report`.
