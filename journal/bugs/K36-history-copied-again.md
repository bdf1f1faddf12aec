# K36: a replica that misses the archive copies all history again (open)

**Found by.** A model reading the journal.

**How it showed.** The replica stored as many bytes as the history that it already had. A snapshot also restarts at a leader change.

**Cause.** A snapshot starts a new generation of the store, which inherits nothing.

**Fix.** None. It costs time, and no data or answer: the replica votes after the live state. Inheriting ranges is a redesign for speed ([history-transfer.md](../history-transfer.md)),
and version 1's snapshots are a released format.

**Cost.** None.

**Tests.** `TestReplicaThatMissedTheArchiveKeepsItsHistory` is the expected failure.
