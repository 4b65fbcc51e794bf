# A webhook's status 401 was reported as "No credentials provided"

**Found by** a model tester of the public part.

**Cause.** With an `Authenticator`, which the sender had for proxies, the JDK's client replaces every 401 and 407 with an exception that names neither the status nor its sender.

**Fix.** The sender has no `Authenticator`, and sends the proxy's credentials with each request. A 407 is attributed to the proxy.

**Test.** `WebhookDispatcherTest.refusalNamesItsStatusAndItsSender`.
