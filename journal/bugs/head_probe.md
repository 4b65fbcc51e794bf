# `HEAD /startupz` always returned 200

**Found by** a model tester of the public part.

**How it showed.** A node without a majority passed a probe that used HEAD.

**Cause.** Javalin answers HEAD for a GET route without calling its handler.

**Fix.** The probes have HEAD handlers.

**Test.** `ApiServerTest.probesAnswerHeadLikeGet`.
