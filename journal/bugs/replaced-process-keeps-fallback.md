# A replaced control process kept its fallback

**Found by** a model tester of the clients part. It was found by reading: the process is refused for good, and would select its
last fallback even after a recall.

**Cause.** The agent only closed its connection.

**Fix.** The agent first sends it an assignment without a model.

**Test.** `SocketControlProcessTest`.
