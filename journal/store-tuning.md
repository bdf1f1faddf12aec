# Tuning the store

**Problem.** In a 20 s profile of `transfer-peak`, Pebble took 9% of a node's CPU, half of it in compression and writes. That
looked tolerable, and was misleading: compaction had barely begun.

**Method.** The state machine ran Zipf transfers among 1M players on six shards, with a checkpoint every 3M transfers, and the
batches were saved. The first 50M writes were then replayed into the store with each set of options, waiting for compactions
after each round. CPU is the process's, less the thread time spent reading the batches. One run each, several at a time on a
busy machine; the one set that ran three times gave 697, 704 and 713 ns. The batches hold 68 bytes per write: 94% of that is ledger
and key pages of about 8 KiB that never change, and the rest is 73,000 player records per shard and round.

| Options | CPU per write | Disk per write |
| --- | --- | --- |
| At first: fastest compression, L0 compacted at 4, base level 256 MiB | 2,353 ns | 51 B |
| No compression | 1,251 ns | 65 B |
| Values of 1 KiB or more in blob files | 892 ns | 51 B |
| No compression, tables split at key spaces | 856 ns | 66 B |
| No compression, blob files | 704 ns | 65 B |
| The same with 4 MiB memtables instead of 32 | 718 ns | 65 B |
| No compression, lazy compaction (L0 at 16, base level 4 GiB) | 890 ns | 65 B |
| No compression, split tables, lazy compaction | 587 ns | 65 B |
| **No compression, blob files, lazy compaction** | **571 ns** | 65 B |

Splitting tables was meant to let compactions move history tables down without rewriting them. None was moved: 2.5 of the 3.2 GB
were still in L0 at the end, so its figure leaves out work that was only deferred.

**Choice.** Blob files, no compression, lazy compaction, 16 MiB memtables. Pebble lists value separation under its experimental
options, so the storage tests cover crashes and a flipped bit with it. With 148 MiB live under continuous pruning, the store stayed
between 185 and 244 MiB over 160 rounds. Compression would save a fifth of the disk for about 190 ns per write.

**What remains** is about half per key (sorting the batch, flushing and compacting the player records) and half the `write` of the
pages. Rounds now start after 256 MiB of log instead of 128, so that a busy player is written half as often; that change was not
measured by itself.

## A large node for half an hour

The options above were tuned on 1M players and a minute of load. With 8.4M players, nodes wrote 10 to 95 MB/s at only 31,000 writes/s,
and deleted 600 MB at a time. There were two causes. With a base level of 4 GiB everything was in the last level, so each compaction of L0
rewrote every player. And every few compactions exceeded the blob reference depth of 20, and rewrote the history too.

Synthetic batches of that shape (8M players, 180 rounds of 42 MB, half of it history) were written to a store in memory, once for each set of options:

| Options | Written by compactions | Most in one round |
| --- | --- | --- |
| As above | 30.8 GB | 1.65 GB |
| No limit on the reference depth | 24.3 GB | 1.22 GB |
| No limit, tables split at each kind of record | 43.3 GB | 1.03 GB |
| No limit, base level 64 MiB | 9.6 GB | 0.63 GB |
| No limit, split tables, base level 64 MiB | 6.5 GB | 0.41 GB |
| **No limit, state and each kind of history split, base level 256 MiB** | **6.9 GB** | **0.26 GB** |

Splitting helps only once there is a level above the last, in which the active players' versions merge. Pebble's compaction metrics include the
3.8 GB of blob files that flushes wrote, which is subtracted here. With batches like those of `transfer-peak` the old and new options
took the same CPU, 169 and 170 s. State is now kept out of blob files, because it is overwritten in random order.

Deletions are limited to 16 MiB/s, because freeing much page cache at once stalled the network of those virtual machines for 40 to 100 ms.
The limit was not measured by itself.

## Pacing compactions

At full speed a compaction takes a core, and enough of the disk to delay the log's syncs. With [the shard workers' patch](../experiments/shard-workers/README.md), 15 nodes on one disk had seconds
with a p99 of 128 ms while all were compacting, and 23 ms with a limit of 12 MiB/s per node. The limit is 6 MiB/s, and doubles with every two sublevels of level 0 beyond eight,
so that it keeps up with any load. At 67,000 writes/s in one cell for 170 s, level 0 reached 11 sublevels and fell to 2 or 3 again. Flushes are not paced, and nothing is while the store closes.

## The interval between checkpoints

One cell with `launch-day`'s mix, 4M players of whom 400,000 are active, and 30,000 writes/s, on 8 CPUs of a shared machine; µs per write over three nodes, from one profile each in the run's second minute:

| Part | Every 10 s | Every 40 s |
| --- | --- | --- |
| Encoding the changed records | 1.6 | 0.9 |
| Building and sorting Pebble's batch | 1.9 | 1.3 |
| Flushing | 3.0 | 1.6 |
| Writing tables and blob files, mostly new pages of the page cache | 2.1 | 0.5 |
| Compactions | 0.6 | Under 0.2 |
| Reading closed listings, which stay in memory until their checkpoint | 2.3 | 1.8 |
| **Total** | **11.7** | **6.0** |

The cost is per key, and nearly all keys are state: players, listings, and the totals of 55,000 assets on each shard. Those change again and again, so a longer interval writes fewer.
It therefore grows once checkpoints exceed 512 KiB/s, which leaves a lightly loaded node as it was. It costs a restart up to 256 MiB of log, the existing limit, instead of 10 s, and makes
each checkpoint 2.3 times as large: about 250 ms of CPU, of which 50 are in the shard's turns. A fixed factor kept a cell's nodes in phase for the whole run, so the delay is now random.

## Compacting the state less often

In `launch-day-cell`, compactions took 10 µs per write in the first ten seconds and 4 afterwards, most of it for the import. Only a start or a transfer reads the state, so rewriting it buys little.

Synthetic checkpoints of one shard went to a store with a sixth of a node's limits: an import in 14 rounds, and then an hour of trading. The large shard has 3M players and 45 checkpoints in half an hour.
The small one has 90,000 listings, few writes and 150 checkpoints. One run each, on a busy machine; the figures are CPU-seconds of compaction.

| Options | Large: import; first half hour; second | Small: the two half hours | Scanning the large state at the end, s |
| --- | --- | --- | --- |
| Level 0 compacted at 8 layers or 500 tables | 1.9; 14.1; 11.1 | 8.2; 9.2 | 0.7, with no layer |
| Listings and players in their own tables, 16 layers | 3.3; 8.8; 9.2 | 8.6; 9.2 | 0.9, with 9 |
| The same with 2,000 tables | 0; 9.8; 8.0 | 3.7; 6.0 | 1.0, with 7 |
| **24 layers, 4,000 tables, and appended history compacted by us** | 0; 8.9; 8.5 | 2.1; 2.4 | 2.3, with 19 |

With one kind of history, the separate tables alone took the first half hour from 14.7 to 10.1: new listings and imported players ascend, but a table that also has the header overlaps all older ones.

**More layers alone gained nothing on the small shard.** Tables of ledger pages overlap no other, and Pebble always picks the deepest range. So they stayed in level 0 until it reached its limit of tables, and from then on
each checkpoint made it compact the state. A higher limit only delays that, as the third row's second half hour shows. Now a kind of history that has 32 such tables is compacted explicitly.
The first rule required that none overlap, so one table with a pruning deletion would have disabled it.

The price is up to 24 checkpoints of overwritten records on the disk, and in a start: at worst about 1.5 s of CPU per shard of 3M players. An uncached closed listing took 14 to 18 µs instead of 10.
**A run of 30 s overstates the gain,** because it now ends before the first compaction. Over the hour, a large node saves about 0.7 µs per write on three replicas, and the small regions together about 1.

In `launch-day-cell`, compactions fell from 6.2 µs per write to none within the run. Checkpoints and flushes still take 8, against 3.2 after six minutes, because the first ones have the import's listings.
Checkpointing early on an idle node would move that out of the run without saving any of it, and was not kept. Stored ledger pages cost 0.2 more.

The interval between checkpoints now grows from 128 KiB/s instead of 512, for nodes like the small one. That was not measured by itself.

## Smaller changes, and what remains

| Change | Gain by itself, on a shared machine |
| --- | --- |
| A batch is sorted before Pebble sees it, by comparing key prefixes in one array | `BenchmarkCheckpointWrite`: 1,852 to 2,037 ns per record, then 1,550 to 1,591. None in a node's profile |
| **The same with a radix sort** | 1,220 to 1,333 ns. In a node, `Write` fell from 1.3 µs per write to about 0.9 |
| Passes from the first differing bit, and none for records in order | Sorting 200,000 records took 32 to 35 ms instead of 44 to 48 |
| **Iterators are reused until the next write** | `BenchmarkAgedLedgerPage`: 2,281 and 1,888 µs per read, then 1,876 and 1,540, with half the allocated bytes |
| *Removed:* a cache of 16,384 archived records per shard, emptied by each checkpoint | 1.8 µs per write for closed listings, with and without it. We had guessed that the same few are read again and again |
| *Not kept:* prefetching a cached ledger page, and finding it by interpolation | None. Skipping a page's other entries costs instructions and mispredictions, not cache misses |

In the second minute of the run above, checkpoints and Pebble's writes now take about 4 µs per write, against 9.4 before and a floor of 2: flushing 1.5, new pages of the page cache 1.1, building the batch 0.9 and encoding 0.7.
Reads of the store take 3.4 more, half for ledger pages and half for closed listings.

**Append-only segments were not built.** They would hold ledger and key pages in files of their own, named by their first sequence number, with a sparse index in memory, and the checkpoint's batch would record each file's durable length.
But those pages are already written once, to blob files that no compaction rewrites, and cost 0.6 µs per write, nearly all of it in the page cache, which segments would need too. They would save the seek of a stored
page, 1 µs per write here and an estimated 3 in a month-old world. For that they need their own migration, salvage, history repair, snapshots, backup and scrub. The rest of the cost is state, which they do not touch.

Ingesting sorted tables was rejected by reading: it builds the same tables as the flush, and Pebble cannot separate their values into blob files.
In `launch-day-cell`, compactions took 7.9 µs per write straight after the seeding and 3.6 after six minutes, mostly for state, and checkpoints with their flushes 3.2. Neither was reduced. [ledger.md](ledger.md#an-index-by-player) has what was built for reads instead of segments.
