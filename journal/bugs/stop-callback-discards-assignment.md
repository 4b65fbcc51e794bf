# An exception from `stop_robot` discarded the Python client's next messages

**Found by** a model tester of the clients part, from the code.

**Symptom.** A control loop that caught it could keep a withdrawn model.

**Cause.** The callback ran in the middle of a batch of messages.

**Fix.** It runs after the batch.

**Test.** `test_exception_of_the_stop_callback_discards_no_assignment`.
