# Stopping the ONNX example as a service counted as a crash

**Found by** a model tester of the clients part.

**How it showed.** SIGTERM to all processes of `onnx_picker.py`, as from `systemctl stop`, ended it without a `detach`. The crash rolled back a good model in a cohort of one robot.

**Cause.** The session's process ignored only SIGINT, and only once it had imported ONNX Runtime. It died, and the pick in progress raised.

**Fix.** The process inherits a signal mask that blocks both signals from its start. It is started with `subprocess`, because `multiprocessing` ends its children with SIGTERM and waits for them.

**Test.** `clients/python/tests/test_onnx_process.py`.
