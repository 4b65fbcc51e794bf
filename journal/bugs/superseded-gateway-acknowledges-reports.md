# Robots gave their reports to the servers that a rebuild had replaced

**Found by** a model tester of the operations part.

**Symptom.** While the rebuilt node restarted, a robot connected to two returning old servers and released its spool on their
acknowledgements. Half of its reports were lost.

**Cause.** A gateway behind the robot's stamp was distrusted only for directives and leases.

**Fix.** The agent ignores the acknowledgements of a gateway whose generation is below its own, also if it learns that during the
connection. A gateway forwards nothing for such a robot, which protects earlier agents. Reverts still pass.

**Test.** `SupersededGatewayTest` and `GatewayGenerationTest.forwardsNothingOfARobotThatHasSeenALaterGeneration`.
