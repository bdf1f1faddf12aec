# Checksums that verify a merge of damaged replicas

**Problem.** When every replica of a shard has lost other records of one range, their union is usually complete, but nothing proved that for history without a count:
[salvage-deleted-the-last-intact-copy](bugs/salvage-deleted-the-last-intact-copy.md) and [disks-2](bugs/disks-2-history-only-in-a-discarded-replica.md). An unverified union once served 9,744 of 10,000 pages as complete.

## What a shard already stored

| Stored value | Why it does not suffice |
| --- | --- |
| `State.GetHash` | No checkpoint stores it, and it reads the whole state |
| The running hashes of the ledger and the keys | They depend on the order of the log, so they cannot be computed from the stored records |
| Counts | None for closed auctions, the next pruned objects, or a shard that has run version 1 or 2 |

## Options

These were decided by reading the code. Only the last was built.

| Option | Result |
| --- | --- |
| More counts in the replicated state | An upgraded shard needs a starting value that all replicas agree on, from a scan of all history. It also changes apply |
| Parity blocks for each file | More writes, and no help for a missing file |
| Sums by the key ranges of a background scan | A snapshot of the store stays open for hours, and each pruning reads a range again |
| **Sums of hashes, updated from each checkpoint's batch** | No change to apply, no task and no timer |

## Design

The task that writes a checkpoint adds the hash of each new record of uncounted history to the sum of its bucket, and stores the sums in the same batch. History is never overwritten, so no old value is read.

| Hazard | Guard |
| --- | --- |
| Replicas divide a generation of keys into different pages | Its pages are hashed and merged by rows |
| History from before the upgrade or a restore | It is listed as unread, and proves nothing. Each checkpoint reads 2 MiB of it, or its own size if that is more |
| Pruning divides a bucket | The deleted records are read and subtracted. If they exceed that limit, the bucket becomes unread |
| A missing table's tombstones expose pruned records | A bucket's range begins at its first retained record, and nothing below is merged |
| A tool writes a checkpoint without the sums | They name their position, and are otherwise ignored |
| A replacement has no history to sum | The snapshot includes the sums |
| A complete peer later sends a unit into which rows were merged | The merged pages are deleted first. Version 4 does not do that, so there are no sums before version 5 |

The same record has a checksum of the [live rows](bugs/live-state-damaged-on-every-replica.md).

## A wrong guess

In 16 of 155 recoverable random runs the cell never recovered. One replica lagged and needed a snapshot, which a leader without history withholds from a voter. That replica refused the partial requests,
because its checkpoint was too early, and it had the last copy of some rows. A partial request is now answered from any checkpoint: its records are a subset, and the sum decides.

## Results

`TestRandomDamageToSealedUnitsIsRepairedExactlyOrRefused` with `-damage-seed-count 600` loses 10 to 40% of each replica's pages, stops the nodes at different times, and cuts one's power during the merge.
All 295 runs in which each row survived somewhere ended with the exact history. In the other 305 no replica served a history that lacked a row.

On three real nodes, with a different blob file of the same sealed generations damaged on each (one run each): c57a456f was still in `copying_history` after 60 s.
With the checksums all nodes were ready after 4.7 s, the audit passed, and no retry of 42,400 changed.

A salvage first requested every range from each peer, even if its own copy had completed it. It now verifies after its own copies too.
