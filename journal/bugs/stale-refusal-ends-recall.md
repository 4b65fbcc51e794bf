# A cut-off controller's refusal ended a recall

**Found by** a model tester of the API fixes.

**How it showed.** `koru model recall` exited with 4 and asked for `--confirm`, although the majority would have accepted the
recall. The first endpoint was cut off from its peers, and had missed a promotion or lacked the robots' reports.

**Cause.** The client took every `conflict` and `forbidden` as final, and asked no other controller.

**Fix.** Such a controller marks its refusal as provisional with a header, and the client finishes its round. A leader's
refusal from its saved state is still final, so that a controller with an older state cannot override it.

**Test.** `ClientFailoverTest`, `ReverterTest`.

**Cost.** Without a majority, the refusal is printed up to 4 s later if another endpoint is silent. The dashboard ignores the header.
