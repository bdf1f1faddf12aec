# Selling a drop's stock

## Problem

400,000 players ask for 200 copies. Nearly all must hear `sold_out` at local latency, that answer must be true,
and a region with fewer buyers than copies must not strand its share.

## Measurement

`go test ./internal/economy -run '^$' -bench DropBurst -benchtime 1x` runs the production state machine in virtual
time: five regions of six shards, the default round trips, 5 ms per commit, and 100,000 requests in one second.
Oceania sends 10 requests for its 40 copies. The run is deterministic, so the figures count hops and messages
and say nothing about CPU or queueing. Every variant sold exactly 200 copies.

| Design | Buckets per region | p99 | Slowest | Slower than 150 ms | Funds held | WAN messages |
| --- | --- | --- | --- | --- | --- | --- |
| Waitlists | 1 | 15 ms | 730 ms | 640 | 1,851 | 115 |
| Waitlists | 2 | 15 ms | 730 ms | 900 | 2,298 | 361 |
| Waitlists | 6 | 645 ms | 730 ms | 1,075 | 2,452 | 2,171 |
| Forwarding | 1 | 295 ms | 365 ms | 15,838 | 17,915 | 38,893 |
| Forwarding | 2 | 295 ms | 370 ms | 16,126 | 18,507 | 39,710 |
| Forwarding | 6 | 310 ms | 375 ms | 18,266 | 21,002 | 46,458 |

## Waitlists against forwarding

A forwarding bucket cannot say `sold_out` until it hears that the last copy is gone, so everything that arrives during
one round trip crosses the WAN. That cost grows with the request rate. A waitlist admits at most the stock, however fast
requests arrive, and then knows by itself that nobody else can win. Forwarding has the better worst case,
because it has no grace period; for the same reason, the nearest region takes a slow region's share before its
buyers arrive. We chose waitlists. The forwarding patch is in `experiments/drop-forwarding`.

## One bucket per region against many

The expectation was that more buckets would spread the load. There is no load to spread: a bucket decides a few
hundred requests, and then the players' own shards reject the rest on its fact. More buckets only delay the moment at
which each knows that the admissions sum to the stock, so more requests wait, and reports grow with the
square of the bucket count. The default is 1. `buckets_per_region` remains for a stock so large that one
shard's sequencer would limit the rate of sales; that case has not been measured.

## Rejecting waiters early

At first a waiter left only with a copy or after the last sale. If one region is short of buyers, that sale follows the grace period, so every
other region's waitlist, of up to the whole stock, waited about 650 ms for a few copies. That is 640 requests whatever the drop's size: under
1% of 400,000 participants, but over 1% of 40,000, or of one small region. The tables above are of that version.

A bucket cannot just reject its waiters when it learns of enough others, because those may be rejected on the same grounds, and then copies stay unsold. So all
buckets order the admitted requests alike, by their excess over their bucket's allocation. A waiter with as many known predecessors as the stock is rejected. Counts only grow,
so the first requests of the final order are never rejected. The order matches the donations, which are divided evenly.

| `BenchmarkDropBurst`, buckets per region | 1 | 2 | 6 |
| --- | --- | --- | --- |
| Slower than 150 ms, before and after | 640, 39 | 900, 39 | 1,075, 39 |
| Slowest, in ms | 730, 670 | 730, 865 | 730, 1,120 |
| WAN messages | 115, 254 | 361, 744 | 2,171, 6,083 |

Of the 39, 30 win the donated copies, which wait for the grace period. With many buckets the slowest result is later, presumably because short waitlists make
more donated copies take a second hop. In 400 random mixes in the same virtual time (3 to 3,000 copies, skewed weights and buyers, 1 to 6 buckets), both versions gave the same number of each result. The slowest
took 1,110 ms before and 1,010 after, and 850 and 770 with one bucket.

On real processes, with 40,000 participants of whom southeast-asia had 5, the results' p99 fell from 631 to 65 ms, and that of the worst region, oceania, from 680 to 150 ms. Each region won as many
copies as before. That is one valid run each, with up to 5 cores of steal time.

## Other decisions

- **Copies are minted when sold.** Minting the stock at creation would need a sink for unsold copies in every bucket, and
  ledger entries that belong to no player. A bucket holds only ranges of serials. The payment returns with the settlement
  and is sunk on the buyer's shard, so the mint and the sink are in the buyer's history.
- **Every report carries the drop's definition.** A report or a donation travels in another channel than the broadcast
  and can overtake it, and applying a message must not fail. About 60 bytes per report were simpler than parking messages.
- **`region_unreachable` comes from a hint on the buyer's shard.** The bucket cannot refuse: by the time that it sees a request,
  the key is pending, and a pending key never gets a refusal.
- **`get_drop` waits for the buckets.** At first it returned the creator's copy of the reports, which can lack a buyer's own
  purchase. Summing the buckets' own counts instead would let the total fall when a partition starts. So the server asks the
  buckets only for a target, and returns the creator's view once it has caught up. A watch keeps the cheap, lagging view.

## A stopped cell

With one cell of a region stopped, its other cells' buyers stayed `pending` in half of the drops, because the cell had their bucket. Reachability is by region, so nothing refused them.

A leader now logs the destinations that have missed five probes, and `CheckDecider` refuses for those, for every operation. An idle channel has no probes, so shards also watch the buckets of their selling drops, once a second.

| Option | Result |
| --- | --- |
| A bucket in every cell | Not built. Reports grow with the square of the buckets, and a region's order is lost (above) |
| Send the region's buyers to another region's bucket | Not built. They would get no sold-out fact, so all would cross the WAN, and two regions' dates would be compared |
| Reject the waiters for a stopped bucket's copies | Wrong. Other buyers have been told `sold_out` because of those claims |
| Refuse on the first unacknowledged message's age | Leaves a whole burst pending if the cell stopped before the opening |

The first version missed a stop in two of three simulated worlds: a message on the channel postponed its probe by the acknowledgement delay, which is long between large regions. A watch now overrides that.

A drop that is created during the stop can still get its bucket on the stopped cell. A draw waits for every cell, because an accepted entry must take part.
