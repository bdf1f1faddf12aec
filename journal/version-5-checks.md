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

## The changes to latency

Seven more testers, all models, made 18 finds, most of them regressions. None lost or duplicated a write. Three recorded checks at bb13507e or earlier, one at a8459028 and one at 205a5e96 failed only known rules.

## The remaining answers and outages

Three testers of 8d1f961e made 17 finds, of which one was a regression. A soak of 56 minutes with 191 fault episodes and 5.58M cases failed only known rules, as did 12 minutes on cells of five with wrong clocks.

The testers of the following fixes again found mostly regressions. The worst was [a mint that executed twice](bugs/fixes13a-5-key-executes-twice-after-a-move.md), caused by a rule that only avoided a refusal.
Three rules about clocks were undone for that reason. A change that admits a request which was refused before needs a search for everything that relied on the refusal.

`launch-day-cell` with 4M accounts on a quiet machine of 32 cores, alternating, had worst bystander p99s of 49, 63 and 48 ms at 8d1f961e, and 49, 49 and 49 at 75ce8f49. A second series had 199, 58 and 48 at 8d1f961e, and 205, 49 and 79 at 3b3a73b3; the host withheld 60 to 90 CPU-seconds in its first pair.
The nodes used 11.0 to 11.7 cores there, against 10.6 to 10.8. All twelve runs were valid and had no violation.

## The last fixes

Four testers of 7273e1c3 made 17 finds. The worst was a regression: the HTTP clients [paid the wrong player](bugs/clients17-4-reused-request-pays-another-player.md) if a request was reused beside a wrong clock.
Twelve testers of the following fixes made 30 more. One was a restore that omitted archived writes, which a model test of the archive's locations now covers.
Four changes were undone because they were worse than their bugs: the inventories' own allowance on a full disk, the clients' budget of retries in an outage, the refusal of an undercharged batch of searches, and an extra search slot on two processors.

| Check at 86bbdbe6 | Result |
| --- | --- |
| The recorded check, 6 minutes, 193 rules, 2.63M cases | Three rules failed, all in documented behaviour: a bid that a fault delays past the close (U28), a write in a cut's first 2 s (U68), and a receipt that names its redeemer's later ID |
| The 117 scripts of the fourth release's finds | 114 passed. Three could not set up their case, and passed once adapted: a stale draw is refused, a future drop needs `announces_now`, and an `override` behind the archive needs `--ignore-archive` |
| An upgrade from c57a456f, rollback, second upgrade and finalization, with kills, moves and cell restores | Passed |
| The same without faults | Its 15,363 writes and its audits were right. It failed for [a spurious error in a log](bugs/shutdown-logs-a-failed-repair.md) |

In both upgrades, one shard's archive had a gap of 0.1 to 0.2 s during a rolling restart between the binaries, which `status` reported. Its cause was not traced.

`launch-day-cell` with 4M accounts, alternating on a quiet machine. All twelve runs were valid and had no violation.

| Series | Commit | Worst bystander p99, ms | Write p99, ms | Nodes' cores |
| --- | --- | --- | --- | --- |
| 1 | c57a456f | 70, 70, 69 | 48, 48, 49 | 8.4, 7.7, 7.7 |
| 1 | ee392388 | 49, 80, 80 | 41, 45, 43 | 11.1, 11.0, 11.2 |
| 2 | 7273e1c3 | 57, 50, 48 | 41, 43, 33 | 11.2, 11.3, 11.3 |
| 2 | 86bbdbe6 | 67, 50, 58 | 41, 44, 36 | 11.1, 11.1, 11.4 |

The four worst of the later commits' six runs were all in second 17, and no run of the earlier commits was. In the one that was examined, the generator's own send lag was 49 ms in that second. The cause was not found.

## Leads

- The simulator's fixed seeds pass if a bid floor never expires, or an auction sells during its deferred removal. Only unit tests of the market cover those.
- A control takes messages in the square of the shards. With 192 shards a switch took 0.14 to 0.18 s, instead of 0.09 to 0.11 s.
- The script of fixes10a-3 had one stale read in 10,322. A cut between two cells made 53 reads of drops stale.
- A node with log writes of 40 ms did not become `slow` beside peers whose hosts withheld 14%.
- During bulk claims of stacks at their limit, other players' mints of 300 items took 100 ms, and some were refused.
- The effect of the auctions' priority on bystanders in `mass-expiry` has no run on a quiet machine.
- `TestSmallRegionGetsRequestsThroughOneNodeOnlyDuringRounds` timed out once, at a low priority under a load average of over 100. Starvation is the likely cause, and is not proven.
- `sunreach check` ran out of 32 GiB on a history of 74M writes that began with 40M players and 17M listings, unless `GOMEMLIMIT` was set.
- While one node's clock was wrong, `drain-cell` and `rebalance` once did not finish within 170 s, beside other faults.
- A caller with 20,000 `get_drop` of unused IDs in flight got 36,286 `unknown` results in one run of two.
- The backfills of one subject raised other writes' p99 to 0.2 to 2.1 s under a load average of 150, and to 62 ms on their own.
