# An enrollment by root left credentials that the service could not read

**Found by** a model tester of the clients part, from the code.

**How it showed.** `koru-agent enroll` without `runuser` replaced the credentials with private files of root, and deleted their backup. The agent could not start again.

**Cause.** The same as [after a restore by root](restore-as-root.md).

**Fix.** Under root, the command gives the files that it writes to the owner of the agent directory, also if it fails. Other files there, such as hooks, keep their owner.

**Test.** `AgentIT.enrollmentByRootLeavesItsFilesToTheOwnerOfTheDirectory`.
