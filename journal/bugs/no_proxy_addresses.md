# `no_proxy` failed for a name with two addresses

**Found by** a model tester of the public part. The agent sent the IP addresses to the proxy.

**Cause.** `AddressBook` replaces such a name with its addresses, for which the proxy was selected again.

**Fix.** Only names without a proxy are resolved, so `RobotNetwork` connects to their addresses directly.

**Test.** `AgentProcessTest`.
