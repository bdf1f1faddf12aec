# restore4-2: a move or a new disk left a gap in the archive

- **Found by** a tester, a model.
- **How it showed.** No time of a 30 s outage was restorable after a move during it. With a healthy archive, 6 of 33 moves left a gap.
- **Cause.** A replica that began with a snapshot lacked the entries before it. As the leader, it started a new chain.
- **Fix.** From cluster version 5, a snapshot includes the entries that the upload lacks, as pages of the log archive. A replica that reuses its history copies them along.
- **Rejected.** A move that waits for the upload would make the archive's outage block an evacuation, and does nothing for a new disk. Followers that upload would need the old cell to keep running.
- **Failed attempt.** The first version sent no stored page, because a replica's reader skipped the replica's own keys in every scan.
- **Test.** `TestNewReplicasGetTheEntriesThatAnUploadLacks`, `TestReplicaThatReusesItsHistoryKeepsTheEntriesThatAnUploadLacks`.
- **Cost.** Usually a second of log per snapshot. During an outage of the archive it is the backlog, up to the shard's share of 16 GiB, and the replica votes that much later. A world that is not finalized keeps the gap, and reports it.
