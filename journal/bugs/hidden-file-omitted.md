# A release silently lacked its hidden files

**Found by** a model tester of the public interfaces. PyTorch's distributed checkpoints keep their index in `.metadata`, and `model register` signed
the release without it.

**Cause.** The walk skipped every name that starts with a dot, without a message.

**Fix.** A release has all files. Only `.git`, `.DS_Store`, the agent's checksum file and empty directories are omitted, and the command names each.
It also names the hidden files that it includes, because one may be a secret, and `--exclude` omits them.

**Test.** `ReleaseCommandsIT.releaseHasItsHiddenAndEmptyFilesAndNamesWhatItOmits`.

**Cost.** A directory with hidden files has another digest than before.
