# A queued deletion removed every copy of a model that was registered again

**Found by** a model tester of the storage part.

**Symptom.** `model delete` and `model register` ran while the controllers verified their files. The registration succeeded, and all copies were deleted afterwards.

**Cause.** The deletion waited behind the verification, did not check again whether the file was unused, and the file counted as a copy meanwhile.

**Fix.** `ModelReplicator` deletes on its own worker, and checks the use again just before. It does not serve a file whose deletion is pending, so a registration cannot count it, and fetches it again if it is needed by then.

**Test.** `ModelReplicatorTest`.

**Cost.** None.
