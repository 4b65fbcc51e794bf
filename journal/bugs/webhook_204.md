# A 204 with a `Content-Length` blocked a webhook's queue

**Found by** a model tester of the public part.

**How it showed.** The first rollback was delivered again and again, and the second never. So was a 200 whose body never ended.

**Cause.** The status counted only after the whole exchange had succeeded, and the JDK's client fails such a 204.

**Fix.** The status decides once the headers have arrived. For the 204, the JDK passes on no headers, so the sender recognizes its message. `HttpURLConnection` was rejected, because it has no deadline for writes.

**Test.** `WebhookDispatcherTest.statusDecidesAlthoughTheBodyNeverArrives`.
