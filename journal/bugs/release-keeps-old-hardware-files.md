# A robot kept the files of its former hardware revision

**Found by** a model tester of the robot part. After a move from revision a to b, the agent replaced the files, but the control
process kept a's weights.

**Cause.** Assignments and slots identify a model by its digest, which all revisions of a release share.

**Fix.** A slot records its revision. If the directive selects other files, the agent withdraws the model, stages it, waits until
the control process has left it, and assigns it again. A lease ends likewise. The clients unload a withdrawn model at once, and
repeat a load during which the files were replaced.

**Test.** `KnownGoodVerificationTest`, `clients/python/tests/test_runner.py`.

**Cost.** The robot is out of service during that download. A slot that an earlier release saved takes the revision of the first
directive.
