# operator12-7: a damaged history chunk that all checkpoints share has no other copy

**Open.**

- **Found by** a tester, a model, by reading the code. A unit test shows it for a whole restore; the effect on a restored cell was not run.
- **How it shows.** A chunk of history is older than the retention, and is damaged. Its cell is lost before the scrub has found that, which takes up to two rounds of 24 hours.
  A whole restore then fails. A cell's restore serves its live state, but never gets its history.
- **Cause.** History is uploaded once, and the log that created it has been pruned. With the replicas gone, no copy of those records exists.
- **Considered, not built.**
  - Fetching the other ranges gains nothing: a replica that lacks any history answers no request that needs some.
  - Continuing without the range needs an operator's override, and gives up exactly-once for the keys in it.
  - A second copy of each chunk doubles most of the archive's bytes and the first upload, and changes the manifest.
- **Test.** `TestShardIsRestoredDespiteADamagedChunkThatAllCheckpointsShare`, which is expected to fail.
