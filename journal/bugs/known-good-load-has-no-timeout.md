# The known-good model's load had no timeout

**Found by** a model tester of the robot part. A hung load stayed `loading`, without a safe stop or a signal to the gate.

**Cause.** The timer considered only the preloaded model.

**Fix.** A second timer runs from the assignment of a fallback until the client has loaded it or runs a model.

**Test.** `SocketControlProcessTest`.
