# operator12-7: a damaged history chunk that all checkpoints share had no other copy

- **Found by** a tester, a model, by reading the code. A unit test showed it for a whole restore.
- **How it showed.** A chunk of history was older than the retention, and was damaged. Its cell was lost before the scrub had found that, which takes up to two rounds of 24 hours.
  A whole restore then failed. A cell's restore served its live state, but never got its history.
- **Cause.** History was uploaded once, and the log that created it had been pruned. With the replicas gone, no copy of those records existed.
- **Fix.** From cluster version 5, each append-only chunk is also stored under the same name in `duplicates/`, so no manifest changes. Restores and repairs read either.
  A leader's checks read each by itself, so they still report and repair the loss of one. The scrub adds the duplicates that an earlier release or a cell's restore has not stored.
- **Rejected, by reasoning.**

  | Option | Why not |
  | --- | --- |
  | Fetch the other ranges | A replica that lacks any history answers no request that needs some |
  | Continue without the range | It gives up exactly-once for the keys in it |
  | Parity over groups of chunks | Fewer bytes, but chunks are pruned and replaced singly, and each such change would download and rewrite its group |
  | Pruning writes the duplicate when it deletes the log | One node would copy the history of all shards, and a first checkpoint has no log before it |

- **Test.** `TestShardIsRestoredDespiteADamagedChunkThatAllCheckpointsShare`, `TestScrubStoresDuplicatesFromVersion5`, `TestDuplicatesArePrunedWithTheirChunks`, `TestCopyOfACutIncludesTheDuplicates`.
- **Cost.** Twice the stored bytes, uploads and scrub downloads for history, which is most of an old world's archive. A first checkpoint takes up to twice as long. No request waits for any of it.
  Both copies are in one location, so they do not protect against its loss.
