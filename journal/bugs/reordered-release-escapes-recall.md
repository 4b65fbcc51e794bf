# The files of a recalled release could be registered in another order

**Found by** a model tester of the clients part, from the code.

**How it showed.** The same files, with the paths or `--hardware` options in another order, became a new release that was not recalled.

**Cause.** A release's digest is that of its listing, which has the order of the arguments.

**Fix.** The leader refuses a new release with exactly the files of a registered one. Sorting the listing would have changed the digests of existing releases, and so reopened their recalls.

**Test.** `ReleaseCommandsIT.filesOfARecalledReleaseCannotBeRegisteredInAnotherOrder`.

**A second form.** The check preceded the log, so two simultaneous registrations could both pass. From feature level 6 the replicas repeat it
(`ModelControlTest.secondOfTwoSimultaneousRegistrationsOfTheSameFilesIsRefused`).
