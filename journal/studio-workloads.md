# Two games that the scenarios do not cover

The built-in scenarios share one mix. [Two workloads](../experiments/studio-workloads/README.md) were written from the user documentation alone, to find what that mix hides.
Each figure is from one run, with six nodes and the generator on 16 shared cores unless stated. No run had a wrong answer, and every audit passed.

## Problem

On d2557856 `trading-post` held, and `loot-arena` collapsed: searches had a median of 49 s, and the p99 of plain writes was 64 to 107 s in every second but the first. There were three causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| A search with property filters cost 0.2 to 7 ms | 44% of both index nodes' profiles | [search-properties.md](search-properties.md) |
| An excess of searches stalled every other class | 9% of writes were refused | [Below](#searches-stalled-writes) |
| `get_item_history` cost 5 ms | 13% of the cell's CPU at 223 queries/s | [Below](#an-items-history) |

## Searches stalled writes

The attempts of one run of d2557856, at half the scale on 8 cores, show where a write's time went:

| A write's attempt | Count | Wait in the client before it | Time on the node |
| --- | --- | --- | --- |
| First, refused | 35,638 | | 30 ms: on arrival |
| Second, served | 17,313 | 11.9 s | 402 ms |
| Second, refused | 18,325 | 5.9 s | 513 ms |
| Later, served | 18,325 | 7.8 s | 456 ms |

So three things were shared that should not be:

1. **The live pool.** Searches stopped at two thirds of it, but an idle queue could always start one request. With 50 connections and searches of 100 units, that exception alone filled the pool.
   The subject's one share then stopped its writes, and the waiting searches made the node refuse them on arrival.
2. **The client's retry budget.** Refused searches emptied it, so a refused write polled for a token among thousands of searches. That is nine tenths of the delay.
3. **The bulk queue.** By then the retry was bulk work, behind searches, at the minimum rate.

The earlier test of this had ten connections and searches of one unit. The first guess, that writes waited in the client's backlog, was wrong for this run: no client had 16,384 waiting calls. It would have been the next cause.

### Design

[docs/overload.md](../docs/overload.md) has the rules. The reasons:

- **A subject's share is per class.** A lower share for reads against the subject's total would let an excess of writes starve them instead.
- **Only a small request may exceed its subject's share.** That keeps the exception's purpose, the progress of a light flow.
- **Searches have their own pool, which does not grow while the node seems idle.** The queue delay does not show searches that wait for a processor.
- **Overloaded searches are paced.** A pool bounds their latency but not their CPU: a few running searches occupy three quarters of the processors. Searches that fit in their pool are never paced, so a drop's peak does not slow cheap ones.
- **Each pool's bulk work has its own token bucket.** One costly search left the common bucket a deficit of tens of milliseconds.
- **Clients have four classes, not one per query.** Each class has a window of calls that start at once, and a job of many kinds would multiply it.
  Even four did: with 8,192 calls in each, a TypeScript client with 12,000 calls of every class failed 1,950 and 3,601 reads on a busy machine, because one event loop parsed all responses within the fixed timeout of a started call.
  In TypeScript and C# the three classes of reads now divide one window. Four such runs then failed 0, 8, 12 and 117 reads, and one of the client without classes 11. That rest is `large-reads-1`.
  One shared counter would have let searches push other reads into the backlog. C# was not measured.

Not changed: the default timeout of a refused search still extends while its class makes progress. A client cannot tell a job from a lasting overload, so the docs ask for a timeout on interactive calls.

## An item's history

Every shard scanned all item entries since its last checkpoint for one serial. An index that each write maintains would charge all writes for a rare query, and a hash index that readers build would make
a lone query slower than the scan. Readers instead build a Bloom filter for each 1,024 entries, in one sequential pass, and share those until the next checkpoint.
With 400,000 entries in memory, `BenchmarkScanItem` takes 24 µs on busy cores.
In `loot-arena` it went from 12.7% of the cell to 0.6%: from 5 ms per query to 0.25 ms for all shards together, including their stores.

## Encoding unique items

An inventory page and a ledger entry built a map of each item's properties, which the marshaler sorted again. They now append the stored state directly. `encodeItems` went from 6.6% of the cell's CPU to 2.5%, the latter at half the scale.

## Results

The isolation alone, on d2557856 with its slow searches, at the full rate for 15 s:

| | Before, for 35 s | With the isolation |
| --- | --- | --- |
| Writes refused | 9% | None |
| p99 of writes, by second | 64 to 107 s | 108 to 179 ms |
| Median of a search | 49 s | 17 s |

With all changes:

| Run | Writes/s | p99 of writes, by second | Seconds over 150 ms | The generator's worst send lag | Median search | µs per write |
| --- | --- | --- | --- | --- | --- | --- |
| `trading-post`, d2557856 | 67,460 | Up to 100 ms | 0 of 30 | 39 ms | | 87 |
| `trading-post`, e92879ad | 67,551 | 55 to 79 ms | 0 | 13 ms | | 94 |
| `loot-arena`, d2557856 | 60,920 | 64 to 107 s | 30 | 707 ms | 49 s | 180 |
| With digests, the isolation and item filters | 67,309 | 58 to 680 ms | 10 | 559 ms | 24 ms | 161 |
| e92879ad, on a busier host | 66,017 | 96 to 4,468 ms | 24 | 1,885 ms | 298 ms | 170 |
| The same with [early pacing](../experiments/studio-workloads/early-pacing.patch) | 64,585 | 96 to 1,676 ms | 25 | 1,550 ms | 287 ms | 159 |
| 0570bce5, with the generator's heap faulted in beforehand | 66,321 | 79 to 497 ms | 15 | 287 ms | 51 ms | 164 |

**`loot-arena` no longer collapses, but its writes do not keep 150 ms here.** At the wave's peak of 80,000 writes/s the nodes and the generator use 14.7 of the 16 cores, while other work saturates the host's other 16.
The delays of seconds were the generator's: its send lag grew until its first collection, and the last run, which touches the heap before the load, does not have them. The program now always does that.
What remains is the nodes' too: one second of that run had 425 ms with a lag of 55. The worst seconds are mostly those in which an overload of searches begins; while they are paced, the wave's peak has 104 to 166 ms.
A run with the generator on another machine is missing.

What stands in the way is the cost of searches: 28% of the cell, at 155 µs each. Parsing the candidates that pass their digests is 4% of the cell, and a digest with exact property numbers would avoid most of it.

Early pacing slows costly searches as soon as the node's inputs wait 20 ms. It was not adopted: writes missed the limit as often, and 1.7 times as many searches needed a retry. At half the scale on 8 cores it made no difference.
On a node without spare CPU, refused searches drain at the minimum rate of bulk work: a burst of 54,000 took 17 s, while new searches had their usual latency within 5 s. In the table's last run the slowest search took 37 s.

## With spare cores, and without

On a quiet machine of 32 cores, c57a456f had a write p99 of 45 to 72 ms in every second of one run, with 12 cores for the nodes and 4.4 for the generator. Confined to 16 cores it had 53 to 496, over 150 in four of 25 seconds, and the generator
lagged by up to 85 ms in those. So writes waited for the operating system, which divides saturated cores between seven processes. No priority inside a node helps there; only less work does. Searches were 30% of the cell, and
[exact digests](search-properties.md#exact-digests-and-plans-that-count-their-trees) nearly halve those with properties.

Inside a node, an excess of searches did delay writes. A goroutine that gets a search slot runs next on the releasing processor, and inherits its time slice, so the log's and the peers' goroutines waited behind a chain of them.
Searches had yielded only while none waited for a slot. They now also yield after each 0.5 ms while some do, and a stage is at most about 2.5 ms instead of 10. To keep a catch-up from taking their time again, a yield postpones the next by its own duration.

A tenth of `loot-arena` on nodes of three processors, with 25,000 searches a second of mostly three ranges, which is about twice their capacity. Two alternating runs on eight cores of a busy machine:

| | Before | With the yields |
| --- | --- | --- |
| The worst second's p99 of writes | 107, 141 ms | 72, 95 ms |
| p99 of the wait for a processor: peers' goroutines; the event loop | 9.6, 21.6; 1.6, 2.6 ms | 4.6, 7.3; 1.2, 2.0 ms |
| Searches with several ranges that failed | 109,000, 144,000 | 108,000, 137,000 |

Search threads of a lower priority were not built: one that the kernel has descheduled would hold the index's lock and a processor, and delay every stop of the world.

`loot-arena -scale 0.4 -seconds 15` on eight cores of a busy machine, in three alternating runs. The second column has all of version 5's changes:

| | c57a456f | 036b4dcd |
| --- | --- | --- |
| Searches in europe's profiles of 10 s | 9.5, 9.6, 9.0 s | 6.6, 6.2, 5.0 s |
| The nodes' CPU per write | 170, 179, 170 µs | 173, 164, 150 µs |
| The worst second's p99 of writes | 130, 218, 130 ms | 255, 95, 78 ms |

Searches cost over a third less, and two of three runs were better. The first was not, and its generator lagged by up to 40 ms. **The full size on 16 cores was not run again,** so it is not shown that it keeps 150 ms there.
