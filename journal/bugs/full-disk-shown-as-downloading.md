# A full disk was shown as `downloading`

**Found by** a model tester. `rollout status` said `downloading` for a robot whose own status said `download_stalled`.

**Cause.** Each retry received a chunk, which counted as progress before the disk refused it, so the condition alternated.

**Fix.** Only a stored chunk is progress.

**Test.** `ModelTransferTest`.
