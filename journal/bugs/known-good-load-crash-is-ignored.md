# A crash during the known-good model's load was ignored

**Found by** a model tester of the clients part. A control process died in that load, and no safe stop or signal followed.

**Cause.** A close was attributed only to the preloaded or the running model.

**Fix.** It is attributed to the fallback while that loads. If a candidate loads too, the candidate is still blamed first, because
only its retries are limited.

**Test.** `SocketControlProcessTest`.
