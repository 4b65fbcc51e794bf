# A controller could not start on a full disk

**Found by** a model tester of the storage part.

**Symptom.** It exited with "data/uploads: No space left on device", and took its gateway down too.

**Cause.** Each start deleted and recreated that directory, and the freed block went to root's reserve.

**Fix.** The first upload creates the directory. A failed deletion at the start is only logged.

**Test.** `UploadAreaTest`.
