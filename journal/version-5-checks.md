# How the fixes of cluster version 5 were checked

Testers, all models, ran the unchanged programs as processes on one shared machine, whose load average was 50 to 190. No latency here is a benchmark.

## Recorded checks

| Commit | Faults | Cases | Result |
| --- | --- | --- | --- |
| c57a456f | Wrong clocks, slow and full disks, kills, cuts, moves | 5.4M in five runs | Nothing acknowledged was lost, duplicated or oversold |
| c0d53088, 276b62c6, 4d961517 | 47 kinds, with partial partitions | 5.2M in three runs | The same. They found [fixes7f-2](bugs/fixes7f-2-split-fill-is-logged-twice.md) |
| 1e8409a4 | The same | 1.7M in one run | The same |
| 0db63e21, 1e8409a4 | An upgrade from c57a456f, its rollback, a second upgrade and finalization, with kills, moves and cell restores | 48,828 writes in three runs, and a fourth | Passed. One gap of under a second in the archive, before finalization, is unexplained |

## What the testers of the fixes found

Most finds were regressions that the fixes' own tests had missed, and most of those were a new cost or wait: a lookup for each entry of a ledger, a scan of empty levels, a token that waits for a dead cell.
Two fixes were undone, [U34](bugs/U34-leaderboard-goes-backwards.md) and [U37](bugs/U37-depth-counts-obsolete-orders.md). One test had passed against a mock that set a field which no node sets.

## The unexplained runs

| Run | Tried on c57a456f | Result |
| --- | --- | --- |
| U123, a world that served almost nothing for 100 s | Seed 34 on four shared CPUs; seed 7 was not run | Not reproduced. Recoveries took up to 25 s, with cycles of 100 to 850 ms, which fits starvation |
| U124, recoveries of 10 to 44 s | A flood of 30,000 writes/s, with wipes and moves | Reproduced. A wiped node voted after 8 s, and then copied one shard's history for 21 s |
| U125, an exit during a power loss | Shutting down the file system of running nodes | Reproduced. It is the documented exit after a failed write, and nothing was lost |
| U126, violations after a clock step | A step of 79.6 s on all clocks | Not reproduced in 88,177 writes. A real suspension also stops the monotonic clock |
| U127, `not_tradable` without a binding | Reading its three sources, and 389 cases of its rule | Not reproduced. 7db0073 was not run |

## Checks that are laxer than they should be

Readers who had not changed them found eight. This part of one is not corrected.

| Check | It accepts | It should require |
| --- | --- | --- |
| The history checker, restores | Any unused serial of a selling region's shard, after a restore in such a region | That the shard was restored, or had received copies from a restored one |

## Leads

- Three guarantees are stronger than another page: G4's one effect for a key (a player's and a service's write both execute), G5's 10 s after downtime (grace periods end after 60 s in all), and wrong clocks on a minority of a cell (two of five, once it has three voters). The product must change, not they.
- A trade whose counterparty moves lacked its `trade_opened` or `trade_expired` notice in 5 of 92 cases.
- Under cuts and failovers, 73 of 2,516 bids that were sent 0.6 s before `closes_at` lost.
- While a player's stream caught up on 30,000 entries, 7 of its 10 other requests got `rate_limited`.
- A control now takes messages in the square of the shards. With 192 shards a switch took 0.14 to 0.18 s, instead of 0.09 to 0.11 s.
- `noisy-neighbor` had seconds with a bystander p99 of 0.30 to 0.66 s on the loaded machine. No fix's cost was measured on a quiet one.
- A mint of two amounts against a debt got `balance_limit`, where one of their sum passed. A change of the archive's location left 2 s that neither restores. Each was seen once.
- By reading: pruning checks only manifests, so it can delete the last intact checkpoint. `/readyz` [passed a discarded replica](bugs/readyz-1-outdated-tombstone.md) of a shard that had moved.

## The changes to latency

Seven more testers, all models, made 18 finds, most of them regressions. None lost or duplicated a write. Three recorded checks at bb13507e or earlier, one at a8459028 and one at 205a5e96 failed only known rules.
Open: [fixes9d-2](bugs/fixes9d-2-closed-loop-timeouts.md) and [fixes11a-1](bugs/fixes11a-1-first-cell-down-omits-listings.md). The leads:

- A catalog refuses two properties whose names differ only in letter case, although items' names are case-sensitive.
- The promise check once had no verdict, because a status behind a long chain of moves exceeded its timeout of 2.5 s.
- After a paused cell resumed, a far region omitted listings, and said so, in 3 of 5 trials. The script of fixes10a-3 had one stale read in 10,322. A cut between two cells made 53 reads of drops stale.
- A node with log writes of 40 ms did not become `slow` beside peers whose hosts withheld 14%.
- During bulk claims of stacks at their limit, other players' mints of 300 items took 100 ms, and some were refused.
- An earlier opening of a hidden drop of version 3 is not checked against `max_listing_duration` for auctions with a bid.
- The effect of the auctions' priority on bystanders in `mass-expiry` has no run on a quiet machine.
- `TestShedRequestsAreRefusedWithoutEffect` timed out once, at a low priority under a load average of over 100, and passed 92 further runs. `TestSmallRegionGetsRequestsThroughOneNodeOnlyDuringRounds` timed out once in the same conditions. Starvation is the likely cause, and is not proven.
- `sunreach check` ran out of 32 GiB on a history of 74M writes that began with 40M players and 17M listings, unless `GOMEMLIMIT` was set.
