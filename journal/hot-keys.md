# Limiting a hot key, and pacing expiry

## Problem

In `hot-saturation`, half of the requests are transfers into one account. They queue under their senders' keys, so no queue
shed them. At 640,000 requests/s offered, bystanders had a p99 of 483 ms. Fair queueing was not enough for the outgoing half either:
a hot key may fill each entry, every node of the cell applies that entry, and the next round waits for it.

## Options

| Option | Result |
| --- | --- |
| Queue a transfer under a hot recipient, and shrink entries while rounds overrun | 147 and 229 ms; see [defenses.md](defenses.md). It also shrank entries when no key was hot |
| Cap each source shard's unacknowledged credits per recipient, as bids are capped | Not built. A window that carries 40,000/s over 250 ms admits over 300,000/s inside a region |
| A fixed rate per key | Measured below. It protects bystanders best, and sheds at 120,000/s what an idle cell could serve |
| A rate per key that follows the commit latency, with a guaranteed minimum | Chosen |

The limit is a token bucket in front of the queue, so the excess holds no memory and debits nothing. A sampled Misra-Gries counter
finds the hot keys in 20 ms windows, and other keys cost one comparison per hot key.

**`transfer-peak` has a hot key too.** Its busiest account has 12% of the transfers, about 95,000/s each way, and its closed loop keeps
the cell congested. Shedding that account would slow the whole loop and relieve nobody. So the guaranteed rate is at least half of
the region's cold writes. In two alternating pairs nothing was shed: 784,000 and 758,000/s without the limit, and 774,000 and 738,000/s
with it. The four runs fell in the order in which they ran, so they show only that the cost is under 3%. A command's header has
since been decoded once instead of twice.

## The latency threshold

One run for each row on a 32-vCPU machine, with 1M players: an expiry, a drop, an auction and then one account at rising rates, 3 s each.
Each cell is the worst second's bystander p99, and then the answers/s to the account. The baseline was 19 ms.

| Congested above | 160,000/s | 320,000/s | 640,000/s |
| --- | --- | --- | --- |
| No limit | 65 ms; all | 231 ms; 270,000 | 2,916 ms; 226,000 |
| 8 ms | 30, 26 ms; all | 47, 46 ms; 183,000, 210,000 | 90, 78 ms; 120,000, 128,000 |
| 5 ms | 28 ms; all | 58 ms; 141,000 | 52 ms; 123,000 |
| Always, so a fixed rate | 26 ms; 128,000 | 37 ms; 120,000 | 48 ms; 120,000 |

The run without a limit waited 162 s for its host's CPUs and the first at 8 ms 27 s, against 1 to 3 s for the others. Both were invalid, so
the 483 ms above is the fairer figure for no limit. We chose 5 ms. After followers' applies had left the event loop, `hot-saturation`
itself answered 315,000 of 320,000/s at 25 and 30 ms, and had 38 and 57 ms at 640,000/s.

The threshold is absolute. Where a commit always takes over 5 ms, a hot key's ceiling is its guaranteed rate.

What remains at 640,000/s is the cost of refusing. A refusal is decrypted, decoded and looked up, because a key with a result must get it.
The generator's own send lag, which counts as latency, is then 7 to 14 ms.

## Guarantees add up

The first version guaranteed 60,000/s to each key from each region. An account with 500,000/s from five regions, or three keys with
150,000/s each on one shard, therefore had 340,000/s admitted. Bystanders had 81 and 105 ms, and 315 and 582 ms in a run on a busy host.

Cutting a key that exceeds its guarantee to a lower rate was rejected: its own retries would keep it there. Only the key's shard
sees the sum, so its acknowledgements now carry the share of the guarantee that it can afford. One share for all keys sheds the largest first.

We could compare the two only on a machine with a load average of up to 127, where every run was invalid and the latencies mean little.
With the account at 500,000/s, the queued messages grew to 283,000 and 371,000 in 3 s with fixed guarantees, and stayed under 100,000 in one run with shrinking
ones. The answers/s were about 290,000 and 190,000. A second run with shrinking ones, stopped before its report, had 104,000 queued with three keys.

## Mistakes that the tests found

- A sudden hot key counted as cold traffic until it was found, and so raised its own guarantee. Its count is now subtracted.
- The cold senders of shed transfers flooded the counter, which then missed a fifth hot key of 40,000/s. Only requests without a hot key are sampled now.

## Hot keys behind a cut

Two mixes that combined a hot key with a cut got `overloaded` where G7 and G8 promise another answer. Each is one run on a host with steal time.

- **2M transfers to one account in 19 s of a one-way cut.** 328,880 ended as `overloaded`, because the senders' shards committed in over 5 ms and held the
  recipient to 60,000/s. That relieved nobody: the senders are spread over all shards, and the recipient's shard paces its backlog itself. A recipient in an unreachable
  region now has no limit, and all 2M were accepted.
- **15,000 bids/s across a cut of 6 s.** The retries after `region_unreachable` took the listing over its limit, and 61,445 bids ended as `overloaded`. The limit has
  to stay, because a refusal within it costs a log entry. Its excess now gets `region_unreachable` too. With that, none ended as `overloaded`.

### Retries across a cut

`region_unreachable` is outside the clients' retry budget, and a call of 10 s makes 27 attempts. With 40,000 remote bids/s and their listing's region isolated for 10 s
(`hot-auction-during-cut`), europe's bystander writes took seconds while its reads, which use other streams, took about 30 ms. One run each with 1M players. All were
invalid, on a machine with other work, so only the counts and the latencies' order of magnitude mean anything.

| Each row adds to the last | Steal | Duplicate attempts | Worst bystander write p99: the cut's last 3 s; the next second |
| --- | --- | --- | --- |
| The excess gets `region_unreachable` | 2.5 | 3.7M | 2,195; 1,933 ms |
| `retry_after` is 2 s for that excess | 5.9 | 3.1M | 1,589; 1,720 ms |
| It is 2 s for all requests of a hot key | 12.3 | 1.2M | 2,851; 2,654 ms |
| The generator records refusals without its worker's mutex | 2.1 | 1.3M | 672; 2,654 ms |
| The Go client's retries share one timer per millisecond | 7.8 | 1.3M | 291; 1,196 ms |

We first blamed the nodes, but in the first row none used more than 1.6 cores. The queue was in front of the client's receiver goroutine. A third of its samples were page faults in the
runtime's timers, one per retry, and it also waited for the generator's mutex on every refusal. Refusing a hot listing's requests without a log entry was not built, because the
buyer's shard can still reject many of them on a fact.

At the heal, every waiting call returns within one delay. With 2 s that took europe's bids over their guaranteed rate. Alternating runs, seeds 107 and 108, and a third with 4 s:

| `retry_after` | Duplicate attempts | Bids that ended as `overloaded` | Worst bystander p99 |
| --- | --- | --- | --- |
| 2 s | 1.3M | 30,810; 37,155 | 205, 87 ms |
| 4 s, chosen | 0.9M | 35; 0; 281 | 229, 42, 110 ms |

The cost is that a refused bidder returns up to 5 s after the heal. Only the run with 42 ms was valid. Both figures over 200 ms are of the heal's second, in which the generator's own send lag was
also 200 ms; we did not find its cause. Bounding a worker's completions by time instead of by count did not remove that lag (95, 303 and 152 ms against 778, 199 and 52), and was dropped.

## Counting a recipient twice

A leader samples a transfer's recipient in the limiter, and again for `status`. We tried to list hot recipients from the limiter alone, with 2,000 and 1,000 transfers/s to two
accounts (`TestStatusListsHotRecipientButNotItsSenders`, three worlds).

| Source | Result |
| --- | --- |
| The limited keys | Neither account is listed. The limiter keeps a recipient from 15,000/s per source region, and knows only its admitted rate |
| Those and the limiter's last window | 2,540 and 850/s in two worlds, which fails the test. One sample in 20 ms is 850/s, so a key with a single request can pass the threshold of 500/s |
| The limiter also sums its windows over a second | Not built. It moves the second tracker into the limiter, and adds weighted counts |
| A tracker of its own, over 1 s | **Kept.** An observation of distinct keys took 3.2 to 5.3 ns in three runs on a busy machine, and a transfer costs 9 µs |

## A stale `pending`

A shed retry got its key's recorded result from the leader's memory. That is right for a final result, which never changes. But a
paused and deposed leader answered `pending` for a bid that its successor had already reported as `ok`; we found it by reading, and
`TestDeposedLeaderDoesNotShedDecidedKeyAsPending` reproduced it. A `pending` from memory is now a read, behind ReadIndex. The same
path answers any likely duplicate without a log entry. Its gain was not measured by itself.

## Mass expiry

Each entry fired up to 256 timers, so 50,000 listings ended within about 15 rounds, on all shards and search indexes at once. The budget is
now a rate in log time, which does not depend on the length of a round, and it grows with the delay so that a backlog ends.

| In the runs above | The expiry's second | The seconds before and after |
| --- | --- | --- |
| 256 timers per entry, on the busy host | 86 ms | 25, 24 ms |
| 4,000/s per shard, four runs | 21 to 25 ms | 19 to 20 ms |

`mass-expiry` itself, with 4M players, had 20 and 24 ms in that second in two valid runs, against baselines of 19 and 20. The first had 47 ms
in the next second, which we did not explain; the second had 45 ms ten seconds before the expiry. A third run, on a busy machine, was invalid.

The cost is that the last of a shard's 3,300 listings settles about 0.6 s late.

## Reads in parallel

At full scale, building read responses took 13% of the event loop's time while most cores were idle. A node now answers the reads of the
shards that it leads in parallel, from 96 reads in a cycle. A node usually leads two, so this can save half of that at most. It was not measured by itself.
