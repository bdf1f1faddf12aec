# Repairing a replica of an old world

Cluster version 4 replaces the three loops described here with [one](state-transfer.md).

## The problem

History is over 99% of a shard's bytes, and it travelled inside the Raft snapshot. A replica that lagged by 32 MiB of log, 50 s at full scale, received all of it
again. The leader kept 1 GiB of log for the duration of the transfer, so once a transfer took longer than that, it repeated forever. One flipped bit discarded
a whole node, which led to the same. Three tests showed it: `TestRestartedReplicaDoesNotReceiveHistoryThatItHas` (350 KB stored for 5 s of downtime, with
320 KB of history), `TestReplicaRejoinsWhileShardKeepsWriting` and `TestLogIsRecycledWhileOneShardAwaitsItsSnapshot`.

## Segment files, or ranges of the store

The plan was to seal history into checksummed files that are identical on every replica. We took key ranges of the existing store instead, and built only that.

| | Segment files | Ranges of the store |
| --- | --- | --- |
| Data of the first release | Must be rewritten, by a migration that is interruptible and needs little disk | Opens as it is |
| Write path | A second writer, and sealing points in the log | Unchanged while all replicas keep up |
| Idempotency keys | Their pages depend on when each replica checkpointed, so they need a new layout. Opaque keys need a merged index anyway | Copied by generation |
| Resumable copy, repair of one file | Yes | Yes |
| An audit of new history only, a flat file count, an index by player | Yes | **No** |

The last row is the price. Those targets are open; see the end.

## Catching up from the log

Keeping the shared log's files for longer would need an index over them that survives a restart, a filter for overwritten entries, and six times the reading for one shard of six.
It would also stop the reuse of zero-filled files while a peer is down. Instead a checkpoint stores the entries that some replica lacks, atomically with itself. They are
committed, ordered by shard and index, and never loaded at a start.

Raft's storage interface is synchronous, so it cannot read them. When Raft asks for a snapshot, a sender sends them as ordinary appends, and Raft resumes by itself
once the follower's match reaches memory. An append at index zero makes a follower answer with its commit index, which tells where to begin.

- Four pages in flight failed under reordering: the follower rejects a page that overtakes another, and the sender sent 104 KB for 66 KB of archive.
  One page of 512 KiB in flight is simpler and sends each byte once.
- The commit index alone is too early a start. The archive begins after what the replica had acknowledged, and a leader of a later term does not know that, so it saw
  a gap and sent a snapshot. No test noticed; the second measurement below did. The sender now offers the next page anyway, and gives up only if that is rejected (`TestLeaderOfLaterTermSendsArchive`).
- Heartbeat responses carry the applied index. Without that bound, a follower that applies slower than it receives would hold the whole backlog in memory.
- A replica that awaits a snapshot pinned the shared log with entries that it did not know to be committed. It now writes them again, at most as an eighth of the log.

## A snapshot without history

The receiver stores the set of missing key ranges, and pulls the first of them from any member. The source keeps no state. Four things can go wrong. For each, we removed the guard and saw a test fail.

| Hazard | Guard | Test |
| --- | --- | --- |
| The source's checkpoint is older than the snapshot, or the source is incomplete too | It refuses | `TestRandomFaults` |
| The source is ahead, so it has pruned more and written more | The copy ends only once the receiver's checkpoint has reached the source's | `TestRandomFaults` |
| The source is behind, and brings pruned records back | Each local range deletion is subtracted from the missing set | `TestCopyDoesNotRestorePrunedHistory` |
| Two sources divide a generation of keys into different pages | A change of source restarts the generation | `TestUnitsComeFromOneSource` |

The first version of the tests missed the third guard, and the rule for moves below: sources checkpointed too often, and all learners finished together.

Two first ideas were wrong on paper:

- *A replica without history never campaigns.* If it has the longest log when the leader dies, nobody can be elected. It may lead, refuses reads of history, and hands over at once.
- *Any snapshot may omit the history.* A voter that lags gives up a good copy when it installs one. If two do so in turn, one disk has the only history although none has failed.
  So the leader omits history for a voter only if the others are a majority with all of it, and swaps voters only if the new ones are. A moving shard therefore waits for its history.

## A damaged file

The store is reopened without compactions, and the key ranges of the tables that need the file are excised, after a record of them is durable. Replication marks them as missing history,
or discards that one replica if they include live state. Pebble names no file when a value's checksum fails, so the first version still set everything aside for the
commonest damage, a bit inside a blob file. The report now has the key, and the blob files of the tables around it are verified.

A table's bounds can be wide. A recent table with a range deletion spans all keys of its kind, and then that kind is copied whole, or the replica is rebuilt if it is the idempotency keys.

## Measurements

One cell with 2 GiB of history per node (`history_mib`), 1.7M players, and the mix of `launch-day` at 13,500 writes/s, a fifth of `launch-day-cell`. The machine had
32 cores and a load average of 30 to 230 from other work, so the latencies mean nothing and the times are upper bounds. Neither 20 GiB nor the full load was run.

| | First run | Second run |
| --- | --- | --- |
| A node returns after ten minutes: ready | 70 s, after about 500 MB of log and no snapshot | Four shards in 20 s; two in 47 s, by the needless snapshots described above |
| A disk is replaced: all six shards vote | 88 s, with leaders changing throughout | 9 s |
| Its 3 GB of history follow | 29 s more, without load | 42 s more, under load |

An absent opaque key took 187 µs among 200M, because each lookup read a Bloom filter that had left the cache. Lookups now skip the last level's filters once those exceed 96 MiB, and
read one block of 16 KiB: 52 µs on the busy machine, against 4 µs among 40M. The target of 10 µs needs smaller blocks or 250 MB of filters in memory.

Ledger pages are most of a month's bytes, so `backup --base` links them from the previous backup and exports the rest whole. `audit --no-history` reads only the live state.

## Replay in cluster version 4

One cell with 400,000 players, on 8 CPUs of a shared machine, one run each. The time runs from the node's start until all six shards have promoted it, which needs the log stored; up to 16 MiB per shard is applied after that.

| Missed | Meanwhile | Time | Worst bystander p99 |
| --- | --- | --- | --- |
| 2.7M writes, 90 s | 30,000 writes/s, and all processes saturate the 8 CPUs | 10.5 s | 1,130 ms, against 50 to 100 before the return |
| 1.7M writes, 55 s | The same on a later build, with the returning node at the lowest priority, as if on its own machine | 6 s | 207 ms, against 40 to 80 |
| 3M writes, 100 s | The load ends after 1 s | 4.2 s | |
| 3M writes, ten minutes, in a world with 800 MiB of history | 5,000 writes/s, on 16 CPUs with a load average of 120 | 24 s, and healthy after 32 s | |
| About 10M writes, 530 MB of log | No load | 9.2 s, with 56 CPU-seconds | |

So ten minutes at 30,000 writes/s should take about 20 s on a node with six free cores, and at 67,000 about 45 s. Neither was run.
Replay is bound by apply, one core per shard: 78% of the profile, and 13% more is the search index following it.

| Tried on the last row | Result |
| --- | --- |
| A sender's budget of 640 instead of 80 MiB/s | 9.7 s. Dropped |
| That, and chunks of 256 KiB | Promoted after 4.0 s, but only because four times as much waits unapplied in memory. Dropped |
| The incremental snapshots of `experiments/shard-workers` | Not ported. They overwrite a checkpoint in place, which would need a new review against salvage and forced membership, and took 37 s at 67,500 writes/s |

## Keeping history across a snapshot

A snapshot started a new generation of the store, so a replica that had missed the archive copied all history again (K36).

| Where the old history goes | Verdict |
| --- | --- |
| It stays, and the new generation routes reads to it | Not built: deletions, salvage, scrubbing and every user of a prefix would follow that indirection |
| It is copied to the new generation locally | Not built: it writes 2 TB |
| The snapshot overwrites the live state in place | Not built: an aborted transfer would destroy a voter |
| **The snapshot is installed as before, its live state is then copied into the old generation, and a second log record switches back** | Chosen. Each durable state is one that recovery already knew, so recovery is unchanged. The live state is written twice, and a restart in between copies all history |

| Finding the missed records that have random keys | Verdict |
| --- | --- |
| The source filters them by their timestamps | Wrong on paper: a moved player's keys arrive with their old results |
| Each checkpoint lists the keys that it has added | Not built. Its work follows the downtime alone, but every checkpoint pays for it, it is useless for an old disk, and its transfer has no key order |
| **The request has a digest of every 16 records** | Chosen. A match proves that the requester has them, whatever the records mean. Both sides read those kinds whole, so this part still grows with age |

The rest is declared by the layout: what the later checkpoint has pruned, and which ranges cannot have grown. A test compares both with all pairs of twelve daily checkpoints.

One cell with 100,000 players and 3,000 writes/s, 30% of them with opaque keys, in builds that keep no log for a lagging replica. A node was down for 35 s. The machine had a load average near 100, and each figure is one run.

| History per node | From the start to the last shard's history, without the reuse | With it |
| --- | --- | --- |
| 500 MiB | 7.4 s | 6.7 and 8.1 s |
| 1,200 MiB | 16.6 s; the process wrote 1,267 MB in 25 s | 7.5 s; 229 MB |

The store gave each possible kind of key its own table, so a generation's range deletion wrote about 390 empty ones, and the reuse has three such deletions. With spans only for the kinds that exist,
a return of six nearly empty shards created 392 files instead of 2,338. The table above precedes that.

The ten minutes at full load were not run again. They stay within the archive, so their time is that of the replay above.

## Open

- A snapshot of the live state restarts when the leader changes, and its rate is 256 KiB per three or four cycles of the two event loops.
- No audit reads only the history that is new since the last one, and a restore still writes every replica on one machine.
- The file count grows with the history: 2,080 files for 3.3 GB.
- The ledger has no index by player, which needs a new page format.
