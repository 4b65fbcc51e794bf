# Simulated canaries exceeded their lease on overloaded cores

**Found by** the project's own measurements: `random-faults.yaml`, seed 8108, had 10 `LEASE_EXCEEDED` violations of unknown size.

**Reproduction.** The checker now prints each overrun. `quorum-loss.yaml` ran with 3,000 robots on three cores, and with 150 busy loops
for 25 s around the end of the leases. All 290 canaries exceeded the lease, the five listed ones by 7.7 s, at a generator lag of 23.5 s.

**Cause.** The simulated control process acted only when its agent called it, on an event loop that up to thousands of agents
share. A real control process is a separate program that reads the deadline itself, and hooks have a watchdog process.

**Fix.** In a live run, a thread without other work starts each revert at its deadline. The checker's limits are unchanged.
The same run then had no violation, at a lag of 23.6 s.

**Test.** `LeaseTest.simulatedControlProcessEndsItsLeaseWhileTheAgentIsStalled`, `SafetyWithoutMajorityTest`.
