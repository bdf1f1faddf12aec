# Idempotency keys in bounded memory

**Problem.** A shard sees up to 150,000 keys a second and must remember each for a day, or forever. The store is too slow for
apply, and replicas checkpoint at different times, so "is it still in memory?" must not decide anything.

## Options

1. **One hash table with eviction by age.** Not built: every insertion misses the cache, and every key needs a deletion.
2. **Generations by insertion order**, with a watermark at the greatest key time evicted. Not built: one client with a fast
   clock would move the watermark into the future and send every key to disk, and a lookup could not tell which generation to read.
3. **Generations by the key's own time.** Chosen. A key has exactly one generation, whose index is small, and eviction drops a
   whole generation. Keys that arrive after their generation has left memory take the path of opaque keys.

Writing a generation at eviction would need a second copy in each checkpoint until then. Instead each checkpoint writes a
generation's new keys once, as a run of pages partitioned by hash, and a restart reloads the recent generations from those.

Evidence first named the store's checkpoint index. Then its validity would depend on how far the leader's checkpoints lag.
Reading the leader's evicted but unstored sets on the event loop makes evidence as fresh as the applied index, and an epoch
number is enough to judge it.

## Measurements

All are from a 32-core machine with a load average of 30 to 70 from other jobs, so the times are upper bounds.

`go test -bench 'Insert|Lookup' ./internal/economy/idempotency`; an insertion includes the check, eviction and checkpoint encoding:

| | UUIDv7 | Opaque |
| --- | --- | --- |
| Insertion | 160 to 195 ns | 260 to 430 ns |
| Heap after 3M keys | 43.3 MiB | 5.6 MiB |
| Heap after 100M (opaque: 30M) keys | 43.4 MiB | 5.0 MiB |
| Disk per key, while the store still compressed | 23 B | 38 to 43 B |
| Store lookup among 6M keys, present and absent | 22 and 30 µs | 22 and 4 µs |

The aim was 100 ns per insertion. About a quarter of the profile was index growth, so a generation now takes its size from its
predecessor. Three alternating runs did not separate that from noise: 202, 181 and 158 ns before; 172, 156 and 194 ns after.

## Opaque keys were five times as expensive

With `client.opaque_key_share=1.0`, `transfer-peak` did 8,900 writes per CPU-second against 46,900. There were two causes, both in
how we used Pebble:

- `DB.Get` skips the Bloom filters of the last level, so the lookup of a new key read a data block. An iterator with
  `UseL6Filters` took an absent key from 16 µs to 4 µs. The figure of 8,900 already includes this.
- Pebble reserves its memtables from the block cache. Two of 32 MiB left nothing of 64 MiB, and 37% of a node's CPU went to
  reading and checksumming filter and index blocks. The microbenchmark did not show it. A larger cache alone took the run
  (`--scale 0.02`, 4,096 in flight) from 10,100 to 22,700 writes per CPU-second.

Side by side at those settings, UUIDv7 keys now give 45,700 and opaque keys 22,800. The rest is the lookup (20% of the CPU) and
flushes and compactions (22%). Packed runs would avoid one store key per write, but would need filters and compaction of our
own. We did not build that for the less common kind of key. Once the filters (10 bits per key) outgrow the cache, at roughly
100M opaque keys per node, lookups will slow down again; we did not measure that size.

## An absent key among 200M

`go test ./internal/platform/storage -run AbsentKey -full-scale`, one run each on a busy machine, with [the shard workers' patch](../experiments/shard-workers/README.md):

| Design | 40M keys | 200M keys | Memory |
| --- | --- | --- | --- |
| Pebble's filters, in the block cache | 2.7 µs | 187 µs: each lookup reads an evicted filter | The cache |
| The last level's filters only while they fit; blocks of 16 KiB | 4 µs | 52 µs | The cache |
| No filter in the last level; blocks of 4 KiB | 16 µs | 21 µs | The cache |
| **Our own filter of the whole store, in front of that** | **0.6 µs** | **1.0 µs** | 3 bytes per key, at most 256 MiB |

A larger cache was rejected on paper: its shards hold only a few filters each, and ledger reads would fill the rest with small heap objects.
The filter is not stored. Its build starts at the first lookup of an absent key, so that every test with an opaque key uses it. It uses half a core, and took 4 minutes for 200M; until then lookups cost as in the third row.
A node that starts with over 1,000M keys builds none.

A false "absent" would execute a key twice. `Store.Write` is the only way into the store, so checkpoints, snapshots, history repair and restores all maintain the filter.
A restart, which every salvage includes, starts without one, and a build that fails on damage is discarded. `key_filter_test.go` has each of these.

## The fingerprint

`key_conflict` first compared a CRC-32C of the payload, so one reuse of a key in 2^32 got the first request's result instead of an
error. It is now a 64-bit xxHash. That is not a cryptographic hash, but a crafted collision executes nothing, and only misleads the
caller that crafted it. The four extra bytes are recovered by storing a result's timestamp relative to the time of its UUIDv7.

## Tests

`TestReplicasAgreeWithModel` runs three replicas with independent checkpoints and restarts, and delayed lookups, against a map.
It caught four planted defects: accepting evidence two epochs old, ignoring sets that are being stored, no copy-on-write of a
pending key, and not storing the previous epoch. A fifth, skipping a run after an empty partition, survived, and now has a case in
`TestEvictedKeysAreFoundInPagesUntilTheyExpire`.

## One key, several IDs

Three faults asked for a second ID per key: a player token could use a service's key first, a UUID in another case was another key,
and a result that was decided late expired seconds afterwards. The options were compared by reasoning; the chosen ones have tests.

| Option | Verdict |
| --- | --- |
| Hash the caller's role, and the canonical spelling, into the ID | A write recorded by the first release and retried after the upgrade gets a new ID and executes twice. So does one that a node encodes before it has learned of the finalization |
| Two lookups for every such write | Closes the first hole but not the second, and doubles a player's disk reads |
| Restrict player tokens to marked keys | Breaks every existing web client |
| The shard redirects, and the engine repeats the command under another ID | Chosen. A service is redirected only when a player has used its key. Another spelling leaves an alias, which refuses a node that is behind. Ordinary writes pay nothing |
| Hold the expiry watermark back for late decisions | One late key a day would keep every key of the shard for twice the retention |
| A second, permanent record for a key decided over 5 minutes late | Chosen. It costs what an opaque key costs, which any caller can already create |

A service first shared any player record with an equal payload. A player could then fail the store's transfer in advance, by sending
it without funds. Now only a success or a pending result is shared.
