# Replacing the disks one at a time lost every model file

**Found by** a model tester of the storage part.

**Symptom.** With 400 MiB of models on 100 Mbit/s links, each erased node was healthy before it had a file. After the third, no
copy remained.

**Cause.** `/startupz` and the status looked only at the log. The one warning about files came at zero copies of an assigned
model.

**Fix.** `ModelFileMonitor` checks the local files every second. A controller is ready only once it has every model that a
reachable peer has, and the status warns while one lacks any. Voting does not wait for the files: that would prolong the time with
two voters, and registration counts real copies anyway.

**Test.** `ClusterServiceTest.emptyDiskIsUnhealthyUntilItHasEveryModelFile`, and the runbook in `ClusterRecoveryIT`.

**Cost.** `/startupz` turns 200 up to 1 s later. While a controller lacks a file, the status probes every stored file on every
controller.
