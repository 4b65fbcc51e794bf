# `cluster status` took one round trip for each assigned model file

**Found by** seed 41 of the deterministic simulation, with three components and regions up to 300 ms apart.

**How it showed.** After all faults had ended, the status took 3.5 to over 4 s on every controller, so the run's client timed out and the seed failed.

**Cause.** The status asks each controller whether it has the files of every assigned model, and sent those probes one at a time. Three components
triple the number of models.

**Fix.** The probes are pipelined, up to the number that the peer's last response allows. A controller of `9eedafde` allows none, and is still asked one at a time.

**Test.** `SeedRunTest`, whose seeds include 41.
