# A follower completed an aborted upload

**Found by** a model tester of the api part.

**How it showed.** A chunked inventory upload to a follower ended early. The leader imported the rows so far, and retired the other robots.

**Cause.** The transport closed its output after the source had failed, which writes the terminating chunk.

**Fix.** It closes the output only after a complete transfer, and otherwise closes the socket.

**Test.** `UploadTest.chunkedUploadWhoseSourceFailsIsNotCompleted`.
