# A host lookup that threw an unchecked exception stayed pending

**Found by** a model reviewer, from the code.

**Symptom.** The name was never resolved again.

**Cause.** Only `UnknownHostException` ended a lookup.

**Fix.** Every exception does.

**Test.** `HostLookupsTest.lookupIsRepeatedAfterAnyException`.
