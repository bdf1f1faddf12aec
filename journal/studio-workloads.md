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

Not changed: the default timeout of a refused search still extends while its class makes progress. A client cannot tell a job from a lasting overload, so the docs ask for a timeout on interactive calls.

## An item's history

Every shard scanned all item entries since its last checkpoint for one serial. An index that each write maintains would charge all writes for a rare query, and a hash index that readers build would make
a lone query slower than the scan. Readers instead build a Bloom filter for each 1,024 entries, in one sequential pass, and share those until the next checkpoint.
With 400,000 entries in memory, `BenchmarkScanItem` takes 24 µs on busy cores.
