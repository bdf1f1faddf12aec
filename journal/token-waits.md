# Token waits and the index's catch-up

## Problem

After a cut healed, searches with a session's token had a p99 of 420 ms for up to 27 s ([fullscale-2](bugs/fullscale-2-searches-wait-after-a-heal.md)). A slow leader in one region also raised the
searches of all others to 100 to 290 ms. The rule was to wait up to 400 ms for any region that was within 5 s of the token and had advanced in the last 400 ms.

The workload below is `launch-day` on three regions of one cell, with 60% of the writes creating listings, and about 0.7 searches per write. A temporary counter in the nodes
recorded each search's wait, the age of the tokens that waiting searches lacked, and `missing_regions`.

## What the measurements showed

| Finding | Evidence |
| --- | --- |
| The waits were for tokens of the other copy, as suspected | After the heal, over 90% of the checks of searches that had waited 80 ms lacked a token that was over 1 s old. Only another copy's result has such a token |
| The catch-up was limited by its own pauses | Each region slept for two thirds of the time, on idle cores. A watermark gained 3 to 4 s per second |
| A backlog crossed the link one shard after another | On a slow link, a region's watermark stood still for 8 s. The first shard's changes put the tokens ahead of all others |
| After a long cut the limit was the snapshots' pacing | A cut of minutes outlasts the history. `BenchmarkSnapshot` encodes a listing in 37 ns, applies an unchanged one in 0.2 µs, and loads a new one in 1.8 µs, which is 58 MB/s. A node sent at most 30 MiB/s. The watermark moves only with the last shard's snapshot, which would explain feeds that seemed to stand for 27 s |

## When a search waits

Each region has a schedule: the shortest delay that its feed has had, on the node's own monotonic clock. A search waits while the feed is less than 160 ms behind that, and has advanced within 160 ms.
That covers a shard that becomes idle right after the write, whose next entry takes 110 ms, and one flush. A feed that is late already gets 53 ms, which covers the step that is being applied and
the other copy's lead. A region over 0.5 s behind the token gets nothing. A nearly idle region has 400 and 133 ms, since its usual wait is already 100.

| Option | Result |
| --- | --- |
| A fixed bound of 60 to 100 ms | Not built. A search after a burst of writes needs 135 ms, and a token that has overtaken the feed up to 250, in a healthy world |
| A bound from the feed's recent intervals, like TCP's timeout | Not built. It grows on a lossy link, where it should not |
| Relay to the copy that is ahead during a catch-up | [Tried before](search-index.md#a-catch-up): one copy gets all searches |
| A schedule, with a region counted as quiet if any shard has few entries | **The wrong guess.** A shard that is starved or not loaded has few entries too. During a catch-up by snapshots, reads had 154 to 166 ms for 4 s |
| **The same by the shards' mean, remembered for 30 s** | Chosen. That catch-up had at most 77 ms |

The price is paid under faults. With 2% loss on a link of 250 ms, 516 of 115,000 searches named a missing region instead of 60, and the worst second's read p99 was 62 ms instead of 120. One run each, on a shared machine.

## The catch-up

- A source sends a backlog in steps of 200 ms of all shards. The format is unchanged.
- All backlogs and snapshots share one turn at the index's lock, so current changes wait for at most one of them. They pause only while searches run, for at most twice their own time.
- The snapshots' rate rises from three to eight times the base while no queue forms. A receiver that sees a queue in its own cell holds it at three.
- A world of up to 10 cells sends every flush across the WAN. In one quiet pair of runs, waits over 50 ms fell from 49 to 16 of 96,000; a noisy pair had 35 and 47. At 12,000 writes/s it adds 23% to the feeds' bytes,
  because small chunks are not compressed, and at 40,000 nothing. It is kept because it leaves the 160 ms a margin.

## Results

A quiet machine, 40,000 writes/s, and oceania isolated for 29 s. Three alternating runs, all without a violation; the first old one was invalid for its generator's lag. The changes were timed only together.

| | Before | After |
| --- | --- | --- |
| Worst second's read p99 after the heal, ms | 421, 421, 421 | 30, 29, 48 |
| Oceania's searches that waited 100 ms, of 55,000 to 59,000 in 10 s | 3,258, 4,117, 4,112 | 2, 3, 8 |
| Those with `missing_regions` | 23,877, 23,796, 22,851 | 8,121, 8,857, 8,684 |
| From the heal until the index is current, s | Over 10 | 4 to 5, of which 2 precede the first step |
| Healthy: searches with `missing_regions`, of 260,000 | 0, 0, 0 | 0, 0, 0 |
| Healthy: those that waited 20 ms | 2,196, 2,003, 2,498 | 1,341, 1,254, 1,113 |
| CPU per write, µs | 180, 145, 142 | 135, 145, 136 |

Single runs on eight cores of a shared machine, with 3M listings unless stated. There, a healthy phase had up to 35 pages with `missing_regions` in 83,000, while other work stalled the nodes for over 160 ms.

| | Before | After |
| --- | --- | --- |
| A heal by snapshots, with the history cut short: until current; worst read p99 | 13 s; 157 ms | 7 s; 77 ms |
| One index node restarts: until loaded; worst write and read p99 meanwhile | | 6 s; 51 and 62 ms |
| All nodes restart: until loaded; read p99 in the last 6 s of that | 16 s; 356 to 426 ms | 15 s; 35 to 77 ms |
| 1M transfers drain after a heal, with event streams and leaderboards; 400,000 listings | | Worst second 72 ms; events lag 266 ms, and leaderboards 1.8 s |

Leaderboards have no backlog, since a summary replaces the last. Event streams read only their own region's ledgers, with a paced reader for those that are behind. Neither needed a change.

**What stands in the way.** A load costs 1.8 µs per listing under one lock, so 10M listings take at least 18 s. That size was not timed. A slow shard can still hold a search for up to 160 ms, because it looks like one
that has become idle. Idle entries on demand would lower that. A region gets each remote feed through one node, so the other copy names that region as missing for up to about 2 s after that node fails.
