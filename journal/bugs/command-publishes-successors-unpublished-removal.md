# A topology command published a killed `replace-node`'s removal

**Found by.** A model testing the operator's tools.

**How it showed.** `replace-node` was killed between recording and publishing, and the successor was started. With another node of the cell down,
the next topology command published the removal unchecked, and the cell lost its majority. `status` described the unpublished topology.

**Cause.** The profile lists the successor, which reads its topology from its own directory. `Client.GetWorld` took that copy as the running version.

**Fix.** A version that only its latest successor reports counts once that node has applied an entry of a shard. Until then `GetWorld` prefers any other answer,
and without one the editor refuses. The check before a withdrawal also compares node IDs, since a successor may have the removed node's address.

**Rejected.** Always ignoring the successor would withdraw a published removal if the other running nodes were outdated, and would block the recovery of a cell whose only survivor it is.

**Cost.** One status request if only the successor has a version. No format changes.

**Tests.** `TestRecordedRemovalIsWithdrawnWhileItsSuccessorRuns`. `TestSuccessorWithReplicasProvesPublication` covers the only survivor.
