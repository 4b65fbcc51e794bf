# A gateway's closed socket could deliver a batch with an outdated age

**Found by** a model tester of the reports part, from the code. Three attempts on a real cluster did not win the race.

**How it would show.** After a network fault, the kernel retransmits a batch of a connection that the gateway has given up. If that precedes the gateway's own repetition, the reports escape the late flag.

**Cause.** Only robots closed with a reset.

**Fix.** Connections to a partition also close with a reset, which discards unsent data.

**Test.** `NettyNetworkTest.senderOfReportsClosesWithAResetThatDiscardsUnsentData`.
