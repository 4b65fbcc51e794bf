# Timely reports were flagged late after an outage that a standby survived

**Found by** the history checker, at 42,000 robots with three region cuts: two robots had 36 and 10 late flags too many.

**Cause.** When both connections were silent, the robot sent the activating `Hello` at once, and its frames only after the answer. The gateway's session clock starts with that
`Hello`, and the frames' clock started with the answer. The first frame's ages were therefore too high by the rest of the outage. No release had this.

**Fix.** The connection stays a standby until it has answered, and is then activated like any other.

**Test.** `GatewayLinkTest.framesThatFollowAnOutageShowNoTimeInTransit`.
