# The ledger and its readers

**Problem.** Every write must leave history that support, game servers and a warehouse can read, within 100 bytes of disk per
write, with nothing slow on the apply path.

## Storage

One page per log entry, with (Raft index, offset) pointers, gives tiny pages at low load. We number entries instead, and seal a
page at 8 KiB. Pages are then equal on all replicas, a back-pointer is a short difference, and a sequence number is also a cursor.

A chain per unique item would have to travel with the item through every message, listing and trade, and would still need an
index to find its head. Instead each entry with a serial is also stored under (serial, sequence), and a query asks every shard.
That costs one store key per move of a unique item. These records are not pruned, so provenance always reaches the mint.

Pruning needs the totals of what it drops, without reading the disk. Appends sum into the open segment, and pruning drops whole
segments and adds their sums to the opening totals. It depends only on log timestamps and the catalog, so it needs no command.

| On a 32-core machine shared with other jobs | |
| --- | --- |
| Append, with checkpoint encoding (`go test -bench Append ./internal/economy/ledger`) | 90 to 97 ns, 19 bytes |
| A transfer's key and two entries, uncompressed, with 32-bit accounts and large balances | 78 bytes |
| A node's whole store after `transfer-peak` (8.4M transfers, 1M players), per transfer, while the store still compressed | 61 to 62 bytes |

## Event streams

An observer on each replica would push with less delay, but a node has only its own cell's shards, and resuming needs a read
path anyway. So streams only read: each is a cursor per shard, and streams that have caught up share one poll per node and shard.
There is no buffer to overflow, and a stalled consumer makes no reads. The price is the polling delay.

`go test -run xxx -bench History ./internal/history`: two regions 90 ms apart, 2M entries, load average 75 from other jobs.

| | Batch stream | Unary | HTTP |
| --- | --- | --- | --- |
| Ledger of a new player | 0.9 ms | 2.3 ms | 2.1 ms |
| 100 entries of an ordinary player | 3.0 ms | 3.2 ms | 3.9 ms |
| 1,000 entries of a player with 200,000 | 4.0 ms | 3.8 ms | 10 ms |
| One page of a filter that matches none of those | 8.5 ms | 9.5 ms | 8.4 ms |
| Item with 1 entry, and with 1,000 (an earlier run) | 101, 101 ms | 103, 103 ms | 102, 111 ms |

A stream of 5,000 players opens in 16 ms, and has an event 27 ms after its timestamp at the median and 51 ms at p99. The export
runs at 990,000 entries/s over gRPC and 144,000 over HTTP, where `protojson` is the likely limit. The CLI was the worst, at
105,000; without a second pass to compact the JSON, and with parallel encoding, it reaches 200,000.

Two `ledger export --follow` commands ran through a `chaos` run with 25 faults, wiped and rolled-back disks and killed cells
among them. Their 4.5M and 1.8M entries had no gap or duplicate, and every balance equalled the sum of the entries before it.

## Mistakes

- The service had its own limit on event streams, shared by all roles, so player tokens could have locked game servers out. The
  server's separate limits replace it.
- Shards answer an item query at different moments, so a moving item could show `received` without `sent`. The query asks again
  any shard whose answer is older than the newest entry.

## The size of a page

`launch-day` failed on a world that had traded for 15 minutes, with four times as many collections. By then a player's last 100 entries lie in
as many pages, and without cgo Pebble allocates each block that it reads on the Go heap. `BenchmarkAgedLedgerPage` reads 100 entries from a ledger
of 24M; one run each, at the same time on a busy machine:

| Page; Pebble block | CPU per read, ms | Allocated, KB | CPU per append, ns |
| --- | --- | --- | --- |
| 8 KiB; 16 KiB (version 1) | 3.6 | 1,138 | 606 |
| **2 KiB; 4 KiB** | 2.4 | 381 | 616 |
| 1 KiB; 4 KiB | 2.5 | 421 | 648 |
| 1 KiB; 2 KiB | 2.2 | 279 | 639 |

The block size also applies to the players' records, so the smallest was not taken. What remains is about 22 µs per page, of which decoding is 5%:
half is the blob read, and a third a new iterator's seek. Only a second copy of the entries, ordered by player, would remove that; it is not built.

## Recent pages in memory

At 30,000 writes/s, ledger reads took 7 µs per write in a new world and 13 after 100 s, two thirds of it in the store. A cache of recent pages had been rejected by an estimate that it
would save at most half. The better estimates below are stored pages per read of 100 entries, which lie in about 43 pages, for players whose rates follow `launch-day`:

| Design | After 15 minutes | After a month | Cost |
| --- | --- | --- | --- |
| Only the pages since the last checkpoint in memory | 23 | 30 | |
| A cache of each player's last answer | 15 | 19 | A player makes about 100 entries between two reads |
| The last three minutes' pages, at most 64 MiB per shard | 8 | 15 | Up to 400 MB per node |
| That, and a second store with each player's last 128 entries, merged in every minute | 2 | 2 | Its compactions on all three replicas equal about 6 pages per read, and it needs up to 3 KB per player |

The third was built first, with five minutes and 128 MiB on each leader. In the second minute at 30,000 writes/s, ledger reads fell from 13.4 to 6.7 µs per write. But after 15 minutes
at the full scale they had added 13 µs per write again, and some pages took over 500 ms. The index below has replaced that cache.

## An index by player

A read of 100 entries follows 100 pointers, and each costs 2 µs in a page in memory and 18 in a stored one. At `launch-day`'s rates an entry is read about 1.5 times, so no cache of answers helps:
each entry has to get from the order of writes into the order of players once, and the question is only what that costs. Sorting a batch is by far the cheapest way.

| Design | Why not |
| --- | --- |
| Append-only segments instead of Pebble | They make a hop cheaper, an estimated 3 µs, but a page stays 100 random reads. They also need their own snapshot, transfer, repair, scrub, backup and migration |
| A record per player and checkpoint in Pebble, which compactions gather | Most players have one or two entries per checkpoint, so it doubles the keys, on three replicas: an estimated 10 µs per write |
| Each player's recent entries in memory | 240 MB per shard after 15 minutes, and it fails at a later age |
| **Sorted runs in a scratch file, only where they are read** | Chosen. It is a cache, so no stored format, snapshot or backup changes |

`chainindex` sorts each 8,192 entries by a hash of the account, and merges these runs 16, 16, 8 and then 4 at a time. A merge copies encoded pieces, and drops all but a player's newest 128 entries.
An entry's back-pointer names the run that has the next one, so a read never probes a run without entries of its player. The file reuses its extents, because freeing page cache [stalls these machines](store-tuning.md).

| On a shared machine, one run each | Before | With the index |
| --- | --- | --- |
| `BenchmarkAgedLedgerPage`: 100 entries of 24M, uniform accounts | 1,752 µs | 122 µs, and 0.54 µs to index an entry |
| `one-cell`, second 20, µs per write | 3.9 | 1.6, and 0.9 to index |
| `one-cell`, second 155, with every page still in the old cache | 5.8 | 2.2, and 1.9 while new leaders caught up |

**The first rule for building it was wrong.** Each entry that a read found outside the index paid for indexing 256. But a seeded player has about 20 entries in one page, so logins paid for indexing
the whole import: 10.7% of all CPU on 30 machines with 40M players. `one-cell` had not shown it, because its import is indexed in seconds. Now only pages count, a read's first eight stored
pages pay nothing, and a further one pays about its own cost.

One run of `launch-day-cell` for 385 s, on a quiet machine of 32 vCPUs and without a check of its answers, had a write p99 of at most 92 ms in every second. From profiles of 10 s on all nodes, in µs per write:

| | From second 28 | From 200 | From 380 |
| --- | --- | --- | --- |
| All | 142 | 131 | 127 |
| Ledger pages, their index and stored closed listings | 4.7 | 5.6 | 5.3 |
| Reads from memory | 8.8 | 10.4 | 10.8 |
| Apply | 21.7 | 21.5 | 20.9 |
| Checkpoints and compactions, which at first include those of the import | 11.4 | 7.3 | 6.8 |

The reads from memory grow with the busy players' listings and bids, up to their page sizes. No run of 15 minutes was made.

**What remains.** A new leader reads through Pebble until it has caught up, at about 0.5M entries/s per shard. Indexing on followers too would remove that, for 2 µs per write. A busy player's
later pages are not indexed.

## Copying entries

After its append, each entry was decoded and encoded three more times: for the index, by the leader's filter, and by a node's dispatcher. But only the timestamp, the player and the texts depend on the page.
An `EncodedEntry` decodes those, and the rest is skipped a word at a time and copied. We expected 40% of those steps. Building the index fell only from 0.98 to 0.90 µs per write in `launch-day-cell`, in one run each.

## Closed listings

They are archived in the order of their closing, so every checkpoint's table spans all IDs, and a read seeks in each. In `one-cell` that grew from 0.2 µs per write in second 20 to 1.6 in second 155.
A [cache of 16,384 records](store-tuning.md) that each checkpoint emptied had gained nothing. The present one has about 350,000 per led shard, and only a checkpoint that prunes the archive empties it. A hit also
saves the hop to a disk thread and the message objects. The first read of each listing still goes to the store.
