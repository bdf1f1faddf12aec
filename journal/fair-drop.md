# Who gets a drop's copies

## Problem

Commit 0328a7b sold exactly its stock, but not fairly. A bucket served requests in the order of its own log. A buyer on the bucket's shard got there in one
commit and everyone else in two, and a key that is not a UUIDv7 first waited for a disk lookup. With 400,000 buyers, 197 and 200 of 200 winners were on the bucket's
shard. Scripts took every copy, and a region that clicked 600 ms late had already lost its share.

`TestDropOddsAreEqual` measures this on real processes: 24 drops of 48 copies to 240 buyers who send together, so everyone's odds should be 0.200.
The requests of one drop share connections and scheduling, so the test takes one sample per drop and group.

| Odds, with standard error | Version 1 | `first_come` | `draw` |
| --- | --- | --- | --- |
| On the bucket's shard | 0.913 ± 0.034 | 0.204 ± 0.012 | |
| On another shard | 0.058 ± 0.007 | 0.199 ± 0.002 | |
| UUIDv4 key | 0.167 ± 0.005 | 0.194 ± 0.005 | 0.207 ± 0.005 |
| A region with a sixth of the entries | | | 0.198 ± 0.012 |

By node, `first_come` has a standard error of 0.05: on a busy machine one node often reads its socket first. That is the order of arrival, which no rule can see behind.

## First come: order by arrival

Only the chosen option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Delay the bucket's own shard by one commit | It corrects one cause. Forwarding, lookups and a busy leader remain |
| A bucket on every shard | Equal by shard only while the stock is large, and the slowest result grew with the bucket count (drop-buckets.md) |
| Use the time in the UUIDv7 | The client chooses it |
| Collect for a window, sort, then admit | `sold_out` is unknown until the window ends, so every request of the window holds funds: 45,000 at 300,000 requests/s |
| **Admit at once, and decide later who** | Chosen |

The escrow protocol counts requests and never looks at who sent them. So it runs unchanged on anonymous waiters, and a queue ordered by the nodes' dates maps its
sales and rejections to players. An earlier request that arrives late replaces the last one, which changes no count, so the argument for G2 needed no change. The sold-out
hint carries the last queued date, and only earlier requests still travel. In `BenchmarkDropBurst`, 1,855 of 100,000 requests hold funds, against 1,851 before, and the p99 stays
at 15 ms. The 209 that take over 150 ms, against 39, are mostly the winners.

The 150 ms count from a request's arrival at the bucket, not from its date. An overloaded region, where every path is slow, then stays fair: only differences between paths matter.

A request dated before the opening is rejected even if the drop is open when it is applied. Otherwise the slowest path would have the earliest date.

Several buckets in a region are several queues, whose odds differ unless the shards divide evenly. They had never been faster, so a region now has one.

A region keeps its share for 2 s. That covers a second's lateness twice over, and it is the price of the slowest result: 2,140 ms in the benchmark, against 670.

## The draw

**An entry is `ok` at once, like a leading bid.** Keeping `buy_drop` pending until the draw would have needed no new operation, but 400,000 calls would wait or poll for the
whole window, and all would be forwarded again at a failover. A window of a day would not work at all.

**Funds stay on the entrant's shard.** A shard sends one report and gets one outcome, so the WAN carries three messages per shard, whatever the crowd. Each shard keeps its lowest tickets
as entries arrive, because hashing and sorting 47,000 at the close would stall the event loop.

**Every shard has the seed from the start.** Keeping it on the creator until all shards have closed costs a round trip, and hides it from nobody: players never reach a shard's state, and an
operator's export has the creator's too. The seed is outside the command's fingerprint, since a retry through another node brings another.

**Cancellation.** Any region may cancel, so it races with the decision. A shard that has not reported can refund at once, because the creator can never decide without it. One that has reported waits for
the creator, which sends either winners or nothing. So a draw is all or nothing.

**Refunds are paced** at 40,000 a second and shard, by the time since the outcome and not per entry of the log, so a slow commit round does not slow them.

### Measurement

`sunreach bench drop-draw` and `drop-draw-failover` at the default scale, on one 32-vCPU machine (5a61fb2). Times are in ms. Every finished run sold 200 of 200 to 400,000 participants without a violation.

| Scenario, seed | Cores that the host withheld, on average | Baseline; worst bystander p99 | Entries' p99 | Settled after the close |
| --- | --- | --- | --- | --- |
| `drop-draw-failover`, 3 | 0 | 19; 45, in the second of the kill | 22 | 1,573 |
| `drop-draw`, 3 | 5 | 46; 72, before the opening | 33 | 1,393 |
| `drop-draw`, 2 (invalid) | 14 | 215; infinite | Infinite | 2,163 |
| `drop-draw-failover`, 1 and 2 (invalid) | 13, 11 | 209, 262; infinite | Infinite | 1,491, 2,523 |
| `drop-draw`, 1 | 15 | It did not finish in 200 s | | |

On a starved host, the first second's 300,000 entries overload europe, and bystanders are refused too. An entry moves funds and writes the ledger, where a losing `buy_drop` only records its key.

### What broke

- The simulator (one seed of 250) found a draw that stayed `drawing` for good. A pause had reached two regions after the creator's shard had closed its own entries. The protocol was right to wait,
  but the state hid the reason. It is now `paused`.
- Load shedding took every field of `WriteRequest` from 40 on for an operator's action, which is never shed. `enter_draw` would have bypassed it. It now asks the operation's descriptor.
- A limit of a year on `opens_at` refused the released documentation's own example. The bound on the encoding already catches nanoseconds, so it was removed.

Two defects were planted to see whether the tests can fail. At first 150 simulator seeds caught neither, because draws had few entries and no cancellation near their close. With both in the
workload, 4 of 100 seeds catch `draw-early-refund`. A creator that ignores an unreachable region still passes 100 random seeds, since a detected cut rarely spans a close;
`TestDrawWaitsForACutRegionAcrossAFailover` and `TestRandomDrawsSellToTheLowestTickets` catch it.

## Eligibility and reversal

Eligibility is a soulbound asset and not a list of its own: granting, revoking, idempotency, the ledger, imports and the audit then exist already. It costs a catalog entry per campaign.

A reversal is one write per sale, on the buyer's shard, which records its own sales. One broadcast that reverses everything would be a single call, but its result would depend on where each
copy is when the message arrives, which no answer could report and the history checker could not verify.
