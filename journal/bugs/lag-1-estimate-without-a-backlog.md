# lag-1: a new leader without a readable backlog reported too small a lag

- **Found by** a model, by reading the code. Unit tests confirmed it; it was not run on real processes.
- **How it showed.** While the archive was unavailable, a new leader counted the lag from the start of its term: 0 instead of 10 minutes after a failed read of its backlog, and 0 instead of an hour with an empty one.
- **Cause.** `estimateArchivedTime` ran once a term, and took both cases for "no estimate".
- **Fix.** Each failed attempt to read the archive repeats a failed estimate. Without a backlog, the estimate is the time of the replica's stored checkpoint.
- **Test.** `TestLagOutlastsAFailedReadOfTheBacklog`, `TestLagWithoutABacklogCountsFromTheStoredCheckpoint`.
- **Cost.** One read of the store in a term that begins without a backlog. It stays an estimate: a leader that is elected after the backlog has overflowed counts from the overflow.
