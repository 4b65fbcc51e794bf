# The first release's `rollout suspend` had no effect

**Found by** a model tester of the operator part. It printed "Suspended" against upgraded servers, and so did the current CLI
against servers of the first release.

**Cause.** The field of the order had changed, and a request without orders is a status query.

**Fix.** A gateway verifies and converts the first release's order, and the CLI sends both forms.

**Test.** `SuspendServiceTest`.
