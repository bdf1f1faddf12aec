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

The rule has no estimate, and no state that lasts longer than 400 ms. A feed is *current* for 400 ms of the node's monotonic clock after its slowest shard has advanced to within 0.5 s of the cell's time.

| The region's feed | A search waits |
| --- | --- |
| Is current | Until every shard has reached the token, however far ahead that is, since a clock step moves timestamps by minutes. At most 400 ms |
| Is not current, has advanced within 400 ms, and is within 0.5 s of the token | Until the shards that have not stalled reach it. So a region whose clocks are behind still gives complete pages. At most 400 ms, or 50 ms if the node holds entries that are 1 s ahead of what it has applied of those shards |
| Otherwise: it is cut off, or catching up | Not at all |

After 120 ms, a search goes to any peer that has reported its token, however small that peer's lead is. That bounds the wait for a token from the other copy, and loses no listing. Its gain was not timed by itself.

| Option | Result |
| --- | --- |
| A fixed bound of 60 to 100 ms | Not built. A search after a burst of writes needs 135 ms, and a token that has overtaken the feed up to 250, in a healthy world |
| A bound from the feed's recent intervals, like TCP's timeout | Not built. It grows on a lossy link, where it should not |
| Relay to the copy that is ahead during a catch-up | [Tried before](search-index.md#a-catch-up): one copy gets all searches |
| A schedule: the feed's shortest delay so far. A search waits until the feed is 160 ms behind it, or 53 ms if it is late already. A region with one shard of few entries is quiet, and gets 400 and 133 ms | A starved or unloaded shard has few entries too. During a catch-up by snapshots, reads had 154 to 166 ms for 4 s |
| The same by the shards' mean, remembered for 30 s | **The wrong guess**, and on main for an hour. That catch-up had at most 77 ms. But healthy worlds had `missing_regions` in 12 to 60% of the searches after a write: [under a light load](bugs/fixes9b-4-light-load-omits-own-listing.md), [after a burst](bugs/fixes9b-1-idle-region-after-load-omits-own-listing.md), [a clock step](bugs/fixes9b-2-clock-step-omits-listings.md) or [a longer route](bugs/fixes9b-3-longer-route-omits-listings.md). It had been measured only under a steady, heavy load |
| A backlog measured from the slowest shard | A dead shard counted as a backlog, so searches [omitted the healthy cells' listings](bugs/fixes10a-1-stopped-cell-omits-healthy-cells-listings.md) |
| Only the token's distance, and the feed's silence | Not built. After a clock step forward, a healthy feed is far behind the token |
| Relay to any peer with the token after 80 ms | It relays from a copy that is only 75 ms behind, and relays move clients away |
| **Whether the feed is current** | Chosen. Those four cases had no `missing_regions`, in 5,667, 267, 559 and 17,565 searches |

The price is that a slow shard holds a search with a newer token for up to 400 ms. It looks like one that has become idle, and completeness comes first.

Heals with the schedule and with this rule, one run each on eight cores of a shared machine. Oceania was isolated for about 30 s.

| Worst second's read p99 after the heal, ms | Schedule | This rule |
| --- | --- | --- |
| 12,000 writes/s and links of 20 Mbit/s, before the relay after 120 ms had its final value | 72 | 62 |
| 25,000 writes/s on nodes of two cores. Writes had 283 and 324 ms then, so the nodes were saturated | 606 | 205 |

## The catch-up

- A source sends a backlog in steps of 200 ms of all shards. The format is unchanged.
- All backlogs and snapshots share one turn at the index's lock, so current changes wait for at most one of them. They pause only while searches run, for at most twice their own time.
- The snapshots' rate rises from three to eight times the base while no queue forms. A receiver that sees a queue in its own cell holds it at three.
- A world of up to 10 cells sends every flush across the WAN. In one quiet pair of runs, waits over 50 ms fell from 49 to 16 of 96,000; a noisy pair had 35 and 47. At 12,000 writes/s it adds 23% to the feeds' bytes,
  because small chunks are not compressed, and at 40,000 nothing. It is kept because it shortens the waits.

## Results

These were taken with the schedule. A quiet machine, 40,000 writes/s, and oceania isolated for 29 s. Three alternating runs, all without a violation; the first old one was invalid for its generator's lag. The changes were timed only together.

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

**What stands in the way.** A load costs 1.8 µs per listing under one lock, so 10M listings take at least 18 s. That size was not timed. Idle entries on demand would tell a slow shard from
one that has become idle, and allow a shorter wait. A region gets each remote feed through one node, so the other copy names that region as missing for up to about 2 s after that node fails.
