# `model register` hung without limit if the leader froze

**Found by** a model tester of the public part.

**How it showed.** The command had not ended 173 s after the leader was paused during the upload.

**Cause.** The read timeout does not cover writes, and is 11 min for a slow request, including its handshake.

**Fix.** `CallWatchdog` probes `/healthz` while a call transfers nothing, and closes the socket below TLS after 10 s without an answer. A write that stalls for 2 min ends too, because behind a load balancer another node can answer the probes.

**Test.** `FrozenServerTest`, `CallWatchdogTest`.

**Cost.** One probe every 2 s for each waiting call. A request to a node that pauses for over 10 s is sent again.
