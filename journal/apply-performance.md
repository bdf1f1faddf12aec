# The cost of apply

## Problem

The estimate for applying one side of a transfer was 0.4 µs. The first version took about three times that with
skewed accounts and six times with uniform ones, in a cell of a million players with 20 stacks each.

## Measurement

`go test ./internal/economy -run '^$' -bench Apply -benchtime 400000x -count 3` times one replica of six shards: the
command, its messages, its ledger entries and its idempotency key. These runs shared a 32-core machine with other
work (load average 20 to 60), so only neighbouring columns, which ran together, are comparable. The whole node on an
idle machine is in [write-path.md](write-path.md).

| µs per operation, range of 3 runs | First version | With prefetch | With prefetch, again | Slices for chunks, one-byte varint path |
| --- | --- | --- | --- | --- |
| Transfer, Zipf 1.1 | 2.76 to 3.28 | 2.33 to 2.44 | 1.65 to 2.76 | 2.42 to 2.53 |
| Transfer, uniform | 5.17 to 5.31 | 3.54 to 3.78 | 3.42 to 3.68 | 3.04 to 3.26 |
| Buy that closes a listing | 16.4 to 17.2 | 13.7 to 15.0 | 12.5 to 14.9 | 12.0 to 13.3 |

## What we tried

**Prefetch.** Nearly half of the profile was three dependent loads: index slot, player row, stack block. Go has no
prefetch instruction, but the processor overlaps ordinary loads that are independent. So an entry is decoded first, and
each level is loaded for 64 steps in one short loop. It gained 17% with skewed accounts and 30% with uniform ones.

**Slices instead of pointers to arrays.** After that, the line that only computes a row's address was still expensive.
The nil check of a pointer to an array loads the array's first byte, which is another cache line and page. Slices gained about
8% with uniform accounts, and nothing measurable with skewed ones.

**Fewer instructions.** With 2,000 players, where everything is cached, the profile was flat: no function had more than 6% of it.
Reusing the prefetched row, an inlined hash for integer keys, a mark in the row that skips the dirty set, and a
varint decoder without a loop together took a transfer from 1.51–1.54 µs to 1.23–1.34 µs. They were not timed separately.

**Huge pages, first attempt.** Advising one large allocation at the start of the benchmark gave only 196 MB of huge pages,
because the runtime maps new memory for later growth, so the result said nothing. `write-path.md` has the version that works.

## Second round

On real machines a write of the background mix took 11 µs per replica, nearly all of it cache misses, because entries are short and
the node does other work between them. So the benchmark got a `mixed` case: that mix, 32 commands per entry, and 2 MiB written before each entry.

**Method.** The virtual machine has no performance counters, and one binary varied by a factor of two with the load on the sibling
hyperthread. Running versions side by side, or time-sliced on one core, did not help enough. What did: the versions' processes take turns of about 0.2 s on the same core,
each reports its median entry, and we take the median ratio over 16 to 60 turns. Quartiles were typically ±4%, so less than 2% is not a result.
The turns used a variant of the benchmark: 512 transfers per entry among players with one stack, and the mix among 500,000 players with 20.

| Change, against the row above | Time of a transfer | Time of a mixed write |
| --- | --- | --- |
| Decode each step once into a window of 32. Prefetch instructions instead of loads, also for local recipients, holds, listings, sellers, dirty marks and per-asset totals | −12% | −16% |
| Pass `Result` in memory | −4% | −6% |
| One-byte path first in `ReadUvarint` and `ReadBytes` | −2% | None |
| Collect a level's addresses, and prefetch them in one tight loop | −10% | −9% |
| Write the result in place, and index generations from the end | −2% | Not timed |
| Larger chunks and hash segments in large containers | −12% | −7% |
| Product of the rows | −36% | −33% |

**A software pipeline was slower.** We expected the best result from spacing a step's levels three steps apart, so that memory
loads while the rules run. It was 10 to 19% slower than the old batched loads, with a third of the time on the prefetch instruction itself. Our reading
is that a prefetch that misses the TLB holds its slot in the instruction window during the nested page walk. So prefetches overlap only with their
neighbours, which is why the tight loop gains. That comparison ran without huge pages, side by side.

**`Result` in registers.** It has nine fields, so Go returns it in nine registers. The caller stores them one by one and then copies the struct with
16-byte loads, which cannot be forwarded from those stores. The lines that only pass a result on were 13% of the profile. A zero-size array field moves it to memory.

**Directories were hidden levels.** The list of a pool's chunks (24 bytes per 64 blocks), of a slab's, and a map's directory were 100 KiB per shard of
170,000 players, and missed too. Larger constants everywhere gained 17%, but would cost megabytes per small container. Chunks that grow after the first 16 keep 12%.

| No gain, or within the noise | |
| --- | --- |
| A window of 64 steps | 0% |
| Varint encoding without branches in the ledger | 0% |
| Padding `Result` to 48 bytes | 0% |
| Building amounts and score changes in place | −2% |
| Prefetching a listing's timer node and price row, and amounts stored inside the step | −2% of a mixed write |
| Chunks that grow 64 times instead of 16 | 0% |

Not tried: currency balances in the player's row, which is now exactly one cache line.

## What version 2 costs

Version 2 checks a whole entry before it applies any of it, gives a message an envelope with its key and fingerprint, keeps a checksum of each channel,
and stores each key's account and counts the keys. Together with the modules and the new rules, that added a quarter to a transfer's instructions.

Timings could not guide this work: on the shared machine, and even on a machine of its own, one commit's runs differed by 40%. So the figures are instructions
per operation from Cachegrind, with 6,000 players and no collector, as the difference between runs of 10,000 and 40,000 operations. They include the
benchmark's generator and checkpoints, and repeat within about 30 (100 for `buy`).

| `BenchmarkApply` | 0328a7b | Version 2 at first | After the changes below, and more rules (57909ef) |
| --- | --- | --- | --- |
| `transfer_zipf` | 8,955 | 11,081 (+24%) | 10,424 (+16%) |
| `transfer_uniform` | 8,524 | 10,739 (+26%) | 10,094 (+18%) |
| `loot` | 7,452 | 8,484 (+14%) | 8,310 (+12%) |
| `list` | 11,533 | 12,587 (+9%) | 12,489 (+8%) |
| `buy` | 39,554 | 44,138 (+12%) | 43,415 (+10%) |
| `mixed` | 15,337 | 17,671 (+15%) | 17,441 (+14%) |
| `hot_bid` | 19,521 | 22,643 (+16%) | 22,038 (+13%) |
| `expire` | 11,527 | 12,602 (+9%) | 12,514 (+9%) |

| Change, against the commit before it | `transfer_zipf` | `loot` | `buy` |
| --- | --- | --- | --- |
| A channel's checksum is CRC-32C and CRC-32 of a batch's bytes, instead of a chain of xxHash by message | −241 | 0 | −420 |
| A message's kind follows its version, so the check skips the envelope | −192 | 0 | −378 |
| A key's count is searched from the newest bucket | −49 | −58 | −60 |
| `ReadUint64` without `ReadFixed` | −89 | −74 | −109 |
| The decoder's fast paths index instead of slicing | −206 | −100 | −445 |
| A new key's lookup copies no empty record | −53 | −33 | −75 |
| The check finds a command's operation without building its header | −100 | Not measured | Not measured |
| An envelope is decoded in place | −22 | Not measured | Not measured |
| *Not kept:* measuring a batch with an inlined `binary.Uvarint` | 0 | 0 | 0 |
| *Not kept:* a second reader of the command's header that only skips; the layout changed within the hour | −136 | −144 | −233 |
| *Not kept:* filling a transfer's message field by field | −41 | Not measured | Not measured |

The changes save 950 of a transfer's instructions, and the rules that arrived meanwhile (operator fields, soulbound deliveries, times of arrival) added 300.
Both leaders compute the checksum too, which this benchmark does not show. Two CRCs probably cost more than xxHash on a batch of one message; that was not measured.

**Apply is still slower than in 0328a7b.** The fastest of 30 short runs of `transfer_zipf`, as the median entry's ns per transfer, was 610 to 620 for 0328a7b, 822 at first,
and 720 to 750 after the changes. With a million players on a separate machine, after the first five changes, the fastest of four runs was 776 against 931, and 4,429 against 4,684 for `buy`.
What remains is spread thinly. In a profile before the last three changes, the check of the entry had 65 ns of a gap of 245, the key's lookup and record 76, encoding, queueing and decoding
the larger message 66, and the checksums 30. A transfer's message is 26 bytes longer, of which 24 are the key and the fingerprint.

**So is the whole node.** On a separate machine, three alternating runs of `transfer-peak --scale 0.05` (plain builds, 6 s of warm-up, 7 s measured) gave 91,653, 113,889 and 113,248 transfers per
CPU-second for 0328a7b, and 83,690, 95,576 and 91,331 for ebfd772: 19% fewer at the median. Throughput fell from 1,101,000 to 947,000 per second. Apply was a third of
the node's CPU time, so it explains less than half of that. The rest has not been profiled.

**The release's profile had stopped matching,** because it names functions by their package's path and every package had moved. Nothing reported that.

| Instructions with `-pgo` | `transfer_zipf` | `loot` | `buy` |
| --- | --- | --- | --- |
| 0328a7b, with its profile | 8,098 | 6,818 | 36,507 |
| 57909ef, with the profile of 0328a7b | 10,157 | 8,162 | 42,038 |
| 57909ef, with a new profile | 9,600 | 7,848 | 40,932 |

## The prefetch passes' own misses

A profile by source line of `one-cell` had 17.5 µs per write in apply, over three replicas, and no line above 0.32. The largest were in the prefetch passes: they read a chunk list, a map's directory, an
asset's number or its row's handle to compute an address, and those are cold after a round too. The passes' loops are too long for such loads to overlap.

| Change | What it removes, µs per write by that profile |
| --- | --- |
| `prefetch.AddIndirect` queues a slice's header, and the flush reads all headers in one short loop | 0.6 |
| Two levels for an asset's catalog entry, totals and ledger totals, and for two assets of a step | 1.0 |
| Price rows, outbox channels, leading bids, pending keys and large inventories' blocks are prefetched | 0.5 |
| An amount is decoded in place, and all shards share one window of steps | 0.35 |
| Keys of two integers skip the general hash; only a leader indexes the archive's recent records | 0.3 |

They were timed only together, in one pair of profiles on a shared machine: apply fell from 0.93 to 0.86 times the client streams' CPU time, or by about 1.2 µs. That is under half of the column's sum, because the flushes
took over much of the waiting, and the passes added instructions.

They cost `transfer-peak`, whose entries are long and whose records stay cached: the passes rose from 0.53 to 1.05 µs per transfer. Skipping the last pass when no step needs it, and the channels after an
entry's first 128 commands, brought that to 0.87. That is one profile each on a shared machine.

**What stands in the way of 7 µs.** After these changes the prefetch instruction has 0.5 µs, and only three other lines have over 0.2. The rest is spread over hundreds of lines. The benchmark counts about 17,000 instructions
per mixed write, with its generator and checkpoints, and the operation changes at every step, so we think that instructions and mispredictions, not data, set the cost. These machines have no counters to confirm that. Followers that
[apply effects instead of commands](../experiments/apply/README.md) were tried earlier and not adopted.

## Instructions, not data

At the full scale, apply took 18 to 21 µs per write in `launch-day-cell`. These variants alternated every 2 s within one run of `one-cell` at 55,000 writes/s, which resolves about 2%.

| Variant | Apply, µs per write | |
| --- | --- | --- |
| Each shard's turn on its own thread | 13.7 | 400,000 players |
| Followers' turns on one thread; all turns on one thread | 13.8; 13.8 | The scheduler did not get cheaper either |
| Followers apply every 24 ms; every 100 ms | 12.7; 11.9 | The read p99 rose by 15 to 35 ms, because searches wait for the local feed. At a twentieth of `launch-day`, 37 became 31 and 26 |
| Windows of 32 steps | 13.9 | 4M players, of whom 1M are active |
| Of 16; of 64 | 14.1; 14.2 | |
| `PREFETCHW` for all but the catalog | 14.1 | We had expected lines that another core last wrote to be slow |
| No prefetch for assets | 14.9 | |

Ten times the players cost nothing, and `BenchmarkApply/mixed` takes 3.0 µs per replica even with 1,024 commands per entry, against 3.5 with 128 and cold caches, and 4.6 in the node.
So neither larger batches nor more prefetching can gain much. The program's text already has huge pages on this kernel.

Cachegrind counted 20,000 instructions per mixed write, about a quarter of them in the generator and checkpoints, and only the search of an inventory had more than 4%. That search now remembers its last result, because a rule
checks a stack and then changes it, and its loop has no call: 2,700 instructions became 1,400. With tables instead of maps for channels, a cache of supply counts and a cheaper canonical fingerprint, the total fell to 18,300.
Side by side in `one-cell`, apply fell only from 17.8 to 17.1 µs, and the whole node, with other changes, by as large a share.

**What stands in the way.** The floor of 7 µs assumed 2.3 µs per replica. The rules take about 13,000 instructions and, by Cachegrind's model, over 100 mispredictions, in hundreds of functions. Only followers that
apply effects would remove a large part: by the earlier prototype 58% of two replicas, or about 7 µs.

## Reads

`-bench Query`: uniform reads among a million players, in groups of 64. Ranges of three runs, side by side on the busy machine.

| µs (allocations) | Before | With prefetch | And nested messages in one allocation, no escaping closures |
| --- | --- | --- | --- |
| One balance | 2.7 to 3.8 (12) | 1.2 to 2.2 | 0.8 to 1.2 (4) |
| 20 stacks | 3.5 to 3.9 (12) | 2.3 to 2.8 | 1.7 to 2.4 (4) |
| A listing | 2.2 to 2.8 (15) | 1.4 to 1.9 | 0.8 to 1.1 (5) |

## Size

`-bench 'PlayerSize|Load' -benchtime 1x`: a player with 20 stacks took 488 bytes of memory before its row was padded from
120 to 128 bytes, and takes 103 bytes in a checkpoint. Loading took 2.1 to 2.5 µs per player on one busy core.

Tables grow by bounded chunks, an entry fires at most 256 timers, and a checkpoint step encodes at most 512 rows. While a shard grew to a
million players, the slowest entry of 256 mints with 20 stacks each took 5 to 9 ms, against a mean of about 2 ms. A request for a
listing whose timer is still queued closes it first, so the bound on timers changes no result.
