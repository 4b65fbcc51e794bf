# `require_approval: ""` dropped the approval

**Found by** a model tester of the public part.

**How it showed.** A quoted template variable was unset, and the stage advanced without an approval. Keys such as `critical_events:` without a value were accepted too.

**Cause.** Jackson reads an empty string as `false` or as absent.

**Fix.** A spec or policy file with any blank value is refused, and so is an empty string for a JSON field that is not a string. Stored documents and configuration files are read as before.

**Test.** `YamlTest.refusesABlankValueInARequest`, `ApiServerTest.namesTheCauseOfAnInvalidRequest`, `CommandOutcomesIT.specWithABlankApprovalIsRefused`.

**Cost.** A spec that leaves a key blank to get its default must omit the key.
