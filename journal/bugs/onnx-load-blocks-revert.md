# An ONNX load blocked the Python client's reverts

**Found by** a model tester of the manual part. The shipped example left a recalled model only after the load of the next one,
about a minute later.

**Cause.** ONNX Runtime holds the global interpreter lock while it creates a session.

**Fix.** The example runs each session in a child process. The manual states the requirement, and the conformance suite, which now
counts the loads of child processes too, runs on the example.

**Test.** `tools/robot_check/check_onnx.py`.

**Cost.** Each inference of the example crosses a pipe.
