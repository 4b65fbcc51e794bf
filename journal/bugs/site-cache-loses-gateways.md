# A site cache lost its gateways

**Found by** a model tester of the manual part. After the gateway of its enrollment was replaced, the cache never got another
model.

**Cause.** Only a robot's connection delivered the cluster's addresses.

**Fix.** The cache asks for them every 3 s on its connection for access checks, and saves them. Its certificate renewal uses them
too.

**Test.** `ModelTransferTest`, `ModelCacheTest`.

**Cost.** Optional fields in `ModelChunkRequest` and `ModelChunk`, and one small request per cache every 3 s.
