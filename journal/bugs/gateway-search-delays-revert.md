# Cut-off gateways delayed a revert by a minute

**Found by** a model tester of the record part. With 5 of 6 gateways cut off, robots reverted after up to 63 s.

**Cause.** A robot with a degraded gateway waited 10 to 20 s after each other degraded one.

**Fix.** `GatewaySearch` tries all addresses in one pass, overlaps attempts that do not open, and backs off between passes.

**Test.** `GatewaySearchTest`.

**Cost.** A loss of the majority for over 5 s causes one handshake per robot and gateway. Later passes are fast only past gateways
that report few handshakes, so a very large fleet finds a gateway that recovers later no sooner than before.
