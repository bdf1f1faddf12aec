# index2-2: at a light load, a node gained small blob files without a limit

- **Found by** a tester, a model: 170 files of 2 KB in 1,100 s with 6 shards, and 1,270 with 48, which extrapolates to 700,000 within the ledger's retention.
- **Effect.** Descriptors are bounded by `MaxOpenFiles`, but a start opens the store three times, and checks each file. 700,000 files would take about half a minute, and 400 MB of heap. That is extrapolated from the table.
- **Cause.** A flush creates a blob file for each shard and kind of history, and no compaction rewrote them.
- **Fix.** While the blob files of level 0 average less than 64 KiB, compactions rewrite their values, which merges about 32 files into one.
  Keeping a small flush's values in its tables was rejected: Pebble never separates them later if the compaction also has a table with a blob file.
- **A trap.** Pebble has no event for a damaged blob file that a compaction reads, so the first version of the fix discarded the whole store for one flipped bit. The file's name now comes from the error.
- **Tests.** `TestOnlySmallBlobFilesAreMerged`, `TestDamagedBlobFileInAMergeLosesOnlyItsOwnPage`.
- **Cost.** Under a light load, history is written again by each compaction, and a damaged file has more pages. No format changed.
- **What remains.** The tester's script still fails in a run of 600 s, because it extrapolates the files that await their merge. The count still grows with time, by one table and one blob file for 32 flushes. Existing small files are merged only if a compaction reaches them, and otherwise expire with the ledger.

One pair of runs, on a machine whose load average was between 100 and 290. The store alone had 48 shards, each with a page of 2 KB per flush.

| | Before | After |
| --- | --- | --- |
| Blob files after 500, 1,500 and 2,000 flushes | 24,000; 72,000; 96,000 | 1,716; 3,318; 4,459 |
| `Open` then, s | 1.3; 2.8; 13.1 | 0.9; 0.9; 4.0 |
| Heap then, MiB | 19; 50; 60 | 7; 10; 13 |
| Blob files of a real node with 6 shards, after 510 s of 150 mints/s | 673 | 96, and at most 252 in the samples before |
| The same after 600 s | 793 | 215 |
