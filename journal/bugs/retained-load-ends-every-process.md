# A load of the retained model that killed the control process was repeated at each start

**Found by** a model tester of the clients part, from the code.

**How it showed.** In a unit test, each new control process was told to load the previous model again. Each death would count as a crash of the promoted one.

**Cause.** Only a `failed` request [ended the retention](retained-model-failure-counts-as-crash.md), and only for its connection.

**Fix.** An exit while that model is not loaded ends its retention until the agent restarts. That one exit still counts, because the running model may have caused it.

**Test.** `SocketControlProcessTest.exitDuringTheLoadOfTheRetainedModelEndsItsRetention`.
