# A release silently omitted a symbolic link whose target was missing

**Found by** a model tester of the public part.

**How it showed.** `model register DIRECTORY` signed a release without its weights.

**Cause.** The directory walk kept only regular files.

**Fix.** It skips only directories and hidden paths. Any other entry that is not a readable regular file is an error.

**Test.** `ReleaseCommandsIT.releaseWithADanglingLinkIsRefused`.
