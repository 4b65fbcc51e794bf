# Unanswered DNS queries blocked connections to IP addresses

**Found by** a model tester of the public part. Robots reverted after up to 38 s.

**Cause.** All lookups, literals included, shared four threads.

**Fix.** `HostLookups` parses literals at once, and runs one lookup per name on its own thread. After 1 s or a failure, a name
keeps its last address.

**Test.** `HostLookupsTest`.
