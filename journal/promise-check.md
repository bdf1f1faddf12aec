# An independent check of the promises

**Problem.** The simulator and the history checker were written with the product, so they can share its misreadings, and the
simulator has no gRPC, Pebble, event streams or search index. This check was done by a language model that wrote none of them. It
took its rules from the requirements and from `docs/`, and also read the safety-critical code. It is not a human review.

## Method

[experiments/promise-check](../experiments/promise-check/README.md) runs 12 or 20 real nodes in three regions, with 180 players.

- **Attempts are raw.** Four of five go once to a random node over HTTP, unary gRPC or a batch stream, because the Go client's
  retries hide what `refused` and unknown mean. A quarter of the keys are never retried, a quarter are sent twice at once, and old
  keys are replayed, polled and reused with another payload. Keys are recent, late, about to leave memory, opaque or expired.
- **Faults overlap:** 23 kinds, up to one per region plus one of the world. A damaged disk restarts while it reaches only a
  lagging peer.
- **The oracle is the results alone.** From each key's final result, a model of the documented rules computes every inventory,
  winner and trade. The servers' ledger is compared with that, and then every read with the ledger at its version.

| Promise | Rules |
| --- | --- |
| G1 Durability | No recorded key is forgotten; each ledger page read during the run is in the final ledger |
| G2 No oversell, no undersell | Quantities, serials and player limits; `sold_out` follows enough claims, and every copy then sells; rejections are true at their timestamp |
| G3 Conservation | Final inventories, mints, sinks, fees and item locations equal the model's; no balance is negative; trades swap only on both confirmations |
| G4 Idempotency | One final answer per key, on every node and interface; conflicting and expired keys never execute; a recorded key is not refused by its shard |
| G5 One winner | Accepted bids rise and precede the close; the winner, reserve, buyout and extension are the model's; nothing stays held |
| G6 Monotonic reads | Versions follow real time; searches and watches cover their tokens; leases and `expected_version` fence; resumed event streams equal the export |
| G7 Delay, never loss | Each transfer arrives once, within 30 s of the next repair; pending keys end; leaderboards converge, and mark a cut region |
| G8 Refuse rather than fork | A key with only refused attempts has no record; nothing is accepted across a cut; a detected cut refuses; a cut-off region keeps serving |

**Not checked here:** G9 and all other latencies, since the machine was shared; power loss, full disks and wrong clocks, since a
killed process keeps its page cache; overload and five-minute backlogs; backup, authorization, price history, freezes, switches
and machine replacement. The simulator, the scenarios and the packages' tests have those.

## Can it fail?

Its test falsifies a real record in 12 ways, at least one per promise. It also ran once against builds with a planted defect:

| Defect | Result |
| --- | --- |
| `no-idempotency-record` | 18 rules fail; 173 of 180 final inventories are wrong |
| `refusal-with-effect` | 195 of 622 keys with only refusals have a record |
| `sold-out-bucket` | 615 of 775 `sold_out` answers are false |
| `stale-leader-reads` | 4 of 27,684 versions go back in time. So a rare stale read needs long runs |
| Searches ignore their token | All three search rules fail, 4,440 times |
| `no-quarantine`, `no-inbox-deduplication` | The run fails before its rules: nodes panic while they apply or read the damaged state |
| `hold-timeout` | The run fails before its rules: the nodes' own conservation check keeps the world unhealthy |

## Findings

Each has a test that failed before its fix.

| Found by | Defect | Test |
| --- | --- | --- |
| The third fault run | A node that was rebuilding a corrupt disk **crashed** when an event stream resumed on it. It read its peers' ledgers before it had a catalog | `TestStreamsAreRefusedUntilTheCatalogIsLoaded` |
| Reading that crash's code | A node with an older catalog streamed a new asset as `#ID`, and the cursor moved past it. The stream now ends with `unavailable` | `TestNodeWithOlderCatalogStreamsNoUnnamedAsset` |
| Reading the forwarding code | A write that a node had forwarded twice could answer `stale_lease`, which means "not executed", and then **commit** from a resumed leader's copy. Only refusals were turned into unknown; `unknown_asset` and `key_in_future` had the same gap | `TestErrorIsNotReportedWhileAnotherCopyMayExecute` |
| A known gap | `compensate` accepted another player's entry. The leader now looks the entry up and logs the answer as evidence. A pruned entry can no longer be named | `TestCompensationCorrectsOnlyThePlayersOwnEntry` |

Left as it is, from reading and not reproduced: a deposed leader that sheds a retry can answer `pending` for a key that its
successor has decided, which only causes another retry. `key_conflict` compared a 32-bit checksum; it now has
[64 bits](idempotency-keys.md#the-fingerprint).

Two failures were the check's own:

- Its first rule forbade every `region_unreachable` for a recorded key. A forwarding node that cannot reach the player's region
  may answer that, as `docs/guarantees.md` says. The rule now exempts only a refusal that names the player's own region.
- On two contended cores with the race detector, transfers took 38 s. The WAN emulator runs in the check's process, and 4,000
  operations in progress starved it, which cut every link. Concurrency now scales with the cores; no rule or deadline changed.

## Verdicts

Runs had about 60 s of faults at 500 to 1,500 operations a second, several at once on a shared 32-core machine. Round 1 ran while
the product was still changing, and excludes the run that crashed. Round 2 ran on `ea8891b`, after the fixes, with seeds 101 to 108.
Each round had all 23 kinds of fault, and one run with the race detector in the nodes.

| | Round 1 | Round 2 |
| --- | --- | --- |
| Runs; with cells of five | 19; 4 | 8; 2 |
| Keys; successful reads; fault episodes | 756,794; 526,932; 129 | 320,114; 208,968; 50 |
| Attempts refused; unknown; pending | 160,971; 219,937; 64,204 | 76,089; 161,997; 28,282 |
| Keys with only refusals or errors, all without a record | 16,072 | 6,864 |
| G1, G2, G3, G4, G5, G6, G7, G8 | No violation | No violation |
| Node crashes, data races | The one crash above | None |
| G9 | Not checked | Not checked |
| Longest time from a repair to a healthy world | 7.8 s | 10.5 s, and 29.7 s with the race detector |

Both slow recoveries fell in one minute in which the machine's load average rose to about 190. Their node logs were not kept, so
starvation is the likely cause and not a proven one.
The same three faults on the same race-detector build, run alone afterwards (seed 109), recovered in 0.7 to 1.1 s, five times of five.

## Round 3: after the work on overload, large worlds and the commit cycle

The check was repeated by a language model that wrote none of those changes (`8cbed01..5f11d6c`), and none of the recorder until then.

**The recorder missed the new mechanisms.** Its regions had at most 10 nodes, so it had no gateway and no relayed search, and at
1,500 operations a second nothing was shed. `--cell-counts` now builds large regions. `--flood-rate` makes the busiest player a hot
key, with writes that are always rejected, so the model is unchanged; one in 1,000 of them is recorded and checked like any key.

| Seed | Commit | World | Keys | Fault episodes | Longest recovery |
| --- | --- | --- | --- | --- | --- |
| 201 | `d3ee1da` | 12 nodes | 164,755 | 17 | 3.3 s |
| 202 | `d3ee1da` | 57 nodes, two regions of 27 | 108,263 | 14 | 4.5 s |
| 203 | `d3ee1da` | 12 nodes, a flood of 400,000 writes/s | 93,950 | 6 | 33.8 s |
| 204 | `ae056d1` | 12 nodes with the race detector, a flood of 15,000 writes/s | 61,468 | 8 | 43.7 s |
| 205 | `ae056d1` | 55 nodes in cells of five, two regions of 25 | 87,222 | 16 | 3.1 s |
| 207 | `5f11d6c` | 57 nodes, a flood of 200,000 writes/s | 99,920 | 15 | 3.8 s |
| 208 | `5f11d6c` | 12 nodes | 115,733 | 15 | 1.5 s |

The runs had 477,982 successful reads, and 165,044 refused, 229,352 unknown and 64,751 pending attempts. Shards shed 21,144 of the
refused ones, and nodes 591 before decoding. None of the 33,353 keys with only refusals or errors had a record. Both long recoveries
include a drain and a rebalance of a cell under the flood, at a load average above 100; the logs show single snapshot transfers of 10 to 25 s.

Seed 206, on `6e01eb4`, was `sunreach bench` with `chaos` at scale 0.02, a hot player (60,000/s) and a hot auction (20,000/s). It had 25
faults and no violation in 3.5M writes, of which 114,545 ended `overloaded`. Its generator fell behind while a whole cell was down, so it gives no latency.

**G9** used `sunreach bench SCENARIO --seed N` at the default scale on a quiet 32-core AMD EPYC, with the 15 nodes and the generator
together, once each, on `f5deea3` and `7c2d60a`, which differ in no server code. These figures come from the product's generator, not from the recorder.

| Scenario | Seed | Worst bystander p99 |
| --- | --- | --- |
| `drop` | 211 | 57 ms |
| `hot-keys` | 212 | 94 ms |
| `backlog` | 213 | 111 ms; 2M transfers were spendable 3.4 s after the heal |
| `drop-during-cut` | 214 | 40 ms |
| `hot-player` | 215 | 71 ms |
| `drop-burst` | 216 | 61 ms |

| Promise | Verdict |
| --- | --- |
| G1, G2, G3, G6, G7, G8 | No violation, node crash or data race |
| G4 | No violation. A recorded key's retry can be refused in more cases than `docs/guarantees.md` said; it now lists them |
| G5 | **One defect**, found by reading and fixed before seed 204. No violation in the runs |
| G9 | Met in the six runs, at a tenth of the full background load. Not checked at full scale or during node faults |

**The defect.** Bids, buys and trades close their target if its timer is late, but a drop's controls did not. Paced timers leave an
auction waiting for seconds during a mass expiry. A pause in that interval moved a close that had passed, so later bids counted, and
a cancellation took the copy from its winner. A shard now closes a drop's due auctions before it changes the definition
(`TestDropControlDoesNotAffectAuctionsPastTheirClose`). The recorder cannot find this: it never controls a drop with auctions, and has no timer backlog.

**Read without a finding:** duplicates without a log entry (a final result is immutable, and `pending` waits for a ReadIndex round,
which also ends the stale `pending` noted above); both shedders, which refuse before anything is proposed; both clients'
superseded attempts, which always record unknown first; acknowledgements from the log worker, which follow the fsync; background
applies and parallel reads; shared connections, which drop a failed write's frames and never resend them; staging lanes; relayed
searches, which carry their token; the reuse of decoded requests; checkpoints in handle order; the scrub; and the audit, whose hash
covers each further replica's state and ledger. The TypeScript client was only read.

**No fault test or scenario was loosened.** The tests whose expectations changed follow a design change: the staging lanes, the
feed's routes, the heap's sizing, and one kind of frame record fewer. The history checker merges cached views of one state, and keeps the strictest bounds.

One answer was wrong: a bid on a drop's auction that overtook the drop's definition got a final `listing_not_found` (65 attempts with
seed 202). We first only documented it; [unknown-drops.md](unknown-drops.md) has the fix.

## Round 4: after the work on heals, unknown drops and checkpoints

A language model that wrote none of `b058b83..7f5e89e` read those changes and repeated the check.

| Change | Promises that it touches |
| --- | --- |
| One shard per checkpoint round, deferred flushes, log truncation | G1, G9; a bounded log |
| Drop lookups, and the definition in a request | G2, G4, G5, G6, G8; "not found" only for an ID that does not exist |
| Spare TLS sessions, redials, the clients' backoff | G7, G8; mutual TLS, no replay, no removed node |
| The shedder's path for a node that is not busy | G4, G8, G9 |

**The recorder discarded failed reads,** so it could not see a false `listing_not_found` or `drop_not_found` in one. It checks them from seed 304 on.
It still sends no made-up ID; the simulator does.

Each run had 3 minutes of faults. Two or three ran at once on 32 cores, at a load average of up to 200.

| Seed | Commit | World | Keys | Fault episodes | Longest recovery |
| --- | --- | --- | --- | --- | --- |
| 301 | `085fc8a` | 12 nodes | 177,006 | 18 | 5.1 s |
| 302 | `085fc8a` | 57 nodes, two regions of 27 | 190,597 | 19 | 5.3 s |
| 303 | `085fc8a` | 12 nodes, a flood of 100,000 writes/s | 241,927 | 15 | 22.9 s |
| 304 | `085fc8a` | 12 nodes with the race detector; cuts between regions, kills and wipes | 65,521 | 16 | 6.1 s |
| 305 | `085fc8a` | 55 nodes in cells of five, a flood of 50,000 writes/s | 205,669 | 15 | 26.0 s |
| 306 | `085fc8a` | 21 nodes; cuts between regions, restarts and wipes | 193,398 | 21 | 2.0 s |
| 307 | `7f5e89e` | 12 nodes | 126,456 | 20 | 3.3 s |
| 308 | `7f5e89e` | 15 nodes, a flood of 60,000 writes/s | 136,987 | 17 | 8.7 s |

**G1 to G8 had no violation,** and no node crashed or had a data race. G9 was not checked. The runs had all 23 kinds of fault, 922,025 successful reads, and
281,853 refused, 453,139 unknown and 121,037 pending attempts. Shards shed 3,493 of the refused ones, and nodes 350. None of the 29,016 keys with only
refusals or errors had a record, and none of 9,833 failed reads of a listing or drop called it missing. In seeds 304 to 306, nodes logged 48 rejections of a
spare session. The five recoveries above 10 s all had a flood, and a wiped disk or a shard move; their cause was not examined.

**One defect, in latency,** was found by reading. Every checkpoint round truncated every shard's log, and a node with N shards now had N times the rounds.
While a replica is down, a truncation reads the shard's whole retained log on the event loop. These are the entries read in 60 simulated seconds, in the
`replication` tests' cell with one node down and a retention of 128 KiB:

| Shards | `b058b83` | `085fc8a` | `7f5e89e`, which truncates only after a shard's own checkpoint |
| --- | --- | --- | --- |
| 6 | 161,784 | 542,737 | 155,209 |
| 12 | 310,981 | 2,044,385 | 309,185 |

In the same runs no shard went more than 9.1 s without a new durable checkpoint, at an interval of 10 s.

**Read without a finding:** the log is dropped only up to a flushed checkpoint, and the last shard's round flushes whatever was deferred. Each end takes
a spare session atomically and once, the certificate's name is checked again, and a removed node's sessions go with its peer. A drop lookup holds no funds, and
a write's `region_unreachable` still follows the check of its key. The TypeScript client was only read.

**Left as it is,** from reading and not reproduced: a call forwarded on a spare session that a restarted peer rejects is not recalled. It waits for a new leader's
announcement or the forwarding timeout of 2 s.

### Replaced tests

| Test | Verdict |
| --- | --- |
| `TestRedeliveryAfterCrashCreditsOnce` | As strict. With a random entry node, one variant now fails its precondition, before any redelivery. With `no-inbox-deduplication` planted, the same two variants fail before and after the change |
| `TestEveryKindOfTrafficIsSafeUnderFaults` | As strict, with one more required key. Its delivery probe no longer sends from accounts that other traffic uses |
| The `overload` curve that rises and falls | A fair replacement for goodput. It no longer drops from its highest rate to its lowest, so it does not time a recovery |
| `overload_goodput_share` at the first rate of twice the peak, instead of the lowest from there on | **Weaker,** and chosen after four runs had been seen. It does match "at twice a node's capacity" |

The definition decides whether the target of 90% is met. These are committed writes/s of `taskset -c 6-31 sunreach bench overload` on `085fc8a`, alone on the machine:

| Offered | 150,000 | 200,000 | 250,000 | 300,000 | 400,000 | 500,000 | Share | Share as first defined |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seed 311 | 121,566 | 131,454 | 137,636 | 132,805 | 118,393 | 114,094 | 96.5% | 82.9% |
| Seed 313 | 138,876 | 143,323 | 129,989 | 134,604 | 120,677 | 122,680 | 93.9% | 84.2% |
| Seed 312: a new world for each rate, constant for 16 s | 129,621 (invalid: send lag) | 142,775 | 158,223 | 148,326 | Not run | 143,523 | 90.7% | 90.7% |

The constant runs all have the same age, and lose 6% at 1.9 times their peak and 9% at 3.2 times. That agrees with the reason for the new curve, but each ran once, and neighbouring
rates differ by up to 10%. In 11 of the 12 steps at 150,000/s over 1% of the writes already failed, so on this machine the peak is itself that of an overloaded cell.

## Round 5: after the recall on a restored path and the client's stream queue

A language model that wrote none of `7f5e89e..c9f301c` read those changes and repeated the check on `c9f301c`. Each run had 3 minutes of faults, and two ran at once on 32 cores.

| Seed | World | Keys | Fault episodes | Longest recovery |
| --- | --- | --- | --- | --- |
| 401 | 12 nodes | 190,688 | 19 | 5.8 s |
| 402 | 57 nodes, a flood of 30,000 writes/s | 197,333 | 17 | 3.4 s |
| 403 | 12 nodes, a flood of 100,000 writes/s | 213,452 | 18 | 6.5 s |
| 404 | 21 nodes, a flood of 10,000 writes/s | 194,798 | 18 | 3.7 s |
| 405 | 18 nodes; cuts and kills only | 195,331 | 24 | 3.0 s |
| 406 | 40 nodes in cells of five, a flood of 50,000 writes/s | 199,185 | 11 | 24.3 s |

**G1 to G8 had no violation,** and no node crashed. No run used the race detector, and G9 was not checked. The runs had all 23 kinds of fault, 834,623 successful reads,
and 274,197 refused, 317,429 unknown and 101,819 pending attempts. None of the 29,694 keys with only refusals or errors had a record. Nodes logged 62 rejections of a
spare session. In the recovery of 24.3 s, a shard moved to another cell and back; the return took 18 s, for five snapshots, two at a time.

`sunreach simulate --seed 300001 --seed-count 3000` had no failure, and its slowest recovery took 11.3 s. Each of the five demos ran once, alone, without a violation.

**Read without a defect:**

- **The recall** closes the gap that round 4 left. It marks a write as possibly effective, so a later refusal becomes unknown, and it empties the call's slot, so a late
  result matches nothing. A recalled call that is older than the routing timeout of 1.5 s fails at once, a write as unknown. The commit adds no test for the shorter wait.
- **The stream queue** gives each call one owner, and checks cancellation and the deadline before it sends. A temporary test with the race detector submitted 16,000 calls
  during an outage, and then resumed the node, closed the client, or both. In 15 runs each call completed once, and none of 500 cancelled reads reached the server.
  `Close` does not wait for a call's timer, now as before: `Done` ran up to 0.4 s after it had returned, on a busy machine.

`TestCallsWaitForAStreamWithoutTimersOfTheirOwn` fails three times of three on the client of `6f1a1d4`, with 19,046 to 24,677 goroutines against a limit of 1,000, and passes three times of three on `c9f301c`.

## Round 6: after early rejections in drops, redirected calls and hot keys behind a cut

A language model that wrote none of the product changes in `bf4cf48..c7d6cfa` read them and repeated the check. Each run had 12 nodes and 2 minutes of faults.
They ran one at a time on 32 shared cores, at a load average of up to about 150.

| Seed | Commit | Flood | Keys | Fault episodes | Longest recovery |
| --- | --- | --- | --- | --- | --- |
| 501 | `95049aa` | | 131,155 | 13 | 3.1 s |
| 502 | `3ffcc14` | | 132,359 | 13 | 5.9 s |
| 503 | `d8722c3` | | 133,240 | 14 | 5.2 s |
| 504 | `c7d6cfa` | 30,000 writes/s | 136,782 | 12 | 1.8 s |

**G1 to G8 had no violation,** and no node crashed. No run used the race detector or gateways, and G9 was not checked. The runs had all 23 kinds of fault, 364,782 successful
reads, and 128,485 refused, 185,493 unknown and 47,726 pending attempts. None of the 13,365 keys with only refusals or errors had a record.
`sunreach simulate --seed 500001 --seed-count 500` on `c7d6cfa` had no failure, and its slowest recovery took 10.8 s.

**This check had the history checker's defect:** it compares the nodes' timestamps with monotonic times, so a [suspended machine](history-check.md#a-suspended-machine) would give
false violations. It now gives no verdict after a step of over 50 ms. It measures the step once, at the end, so two steps that cancel are missed.

**Early rejections.** Admission counts only grow, so a request's known predecessors never exceed its final ones, and the first requests of the order, as many as the stock, are never rejected.
A temporary randomized test on the `economy` tests' world tried to refute that. It varied 2 to 4 regions, 1 to 3 buckets in each, zero weights, player limits, unfunded buyers, reordered and
repeated packets, detected and undetected cuts, restarts from checkpoints, pauses, closes and cancellations. After the first `sold_out`, and short of a cancellation, it required in every cycle that
the buckets' own sales and waiters sum to at least the stock, and at the end that everything had sold.

| Code | Seeds | Failures |
| --- | --- | --- |
| `d8722c3`; in 1,883 seeds a `sold_out` preceded the last sale | 5,000 | 0 |
| Planted: one predecessor too few suffices | 278 | 104 |
| Planted: every other bucket wins a tie | 278 | 12 |

**Hot keys behind a cut.** In temporary simulator tests, 200 retries each of a decided and a pending bid got their recorded result while 96,000 bids/s were refused, with timed and with opaque keys.
A hot sender to an unreachable region still had its limit: 11,733 of 72,000 transfers were shed. From reading, two of G4's documented refusals of a recorded key, by a shard that skips the
lookup on disk and by a deposed leader, can now be `region_unreachable` instead of `overloaded`.

**Read without a defect:** every recall marks a write as possibly effective before it is routed again, and a redirected call has a deadline. The count of draining shards includes the
leader's own, so it is never zero. The client's `Close` and shared timers complete each call once.

**One test had a data race:** `TestActionsShareTimersAndNeverRunEarly` of `5e3164f` read the timers' map without its mutex, and failed 1 of 200 runs with the race detector.

### The replaced check of searches

Without a recorded step, `18159cb` reports whatever `bf4cf48` did: a listing's end is never before its first change, and the token only lowers the time up to which an end excuses an absence.
Both checkers read the same histories of `sunreach bench steady --scale 0.01 --set duration=15s`, one each. The generator lagged in all of them, so they give no latency.

| Planted defect | Violations by `bf4cf48` | By `18159cb` |
| --- | --- | --- |
| None | 0 | 0 |
| The shards' time jumps by 4 s | 573 | 580 |
| Searches omit 1 listing in 50 | 1,887 | 2,103 |
| Searches omit listings 3 s before their expiry | 37 | 84 |
| The same, with a token 10 s ahead | 29 | 43 |
| Searches omit listings 0.5 s before their expiry | 0 | 15 |

On 14 handwritten histories without a recorded step, the two agree except for the omission 0.5 s early, which only `18159cb` reports. The three that are correct apart from a clock step pass once it is recorded.
`all-operations` and `chaos`, at scale 0.01 for 40 s, had no false violation. A recorded step widens the limit for the whole history, so it can hide a jump of its own size; such a run is invalid.
A step on a machine that runs only nodes is not recorded.

### The round's final code

The only product change in `c7d6cfa..8c16b27` raises `retry_after_ms` for a hot key behind a cut from 2 s to 4 s. It changes no outcome, and G7's 30 s do not depend on it, because it applies only to refused attempts.
Each seed ran once on `8c16b27`, with 12 nodes and 3 minutes of faults, two at a time on 32 cores, at a load average of about 60.

| Seed | Flood | Keys | Fault episodes | Longest recovery |
| --- | --- | --- | --- | --- |
| 601 | | 188,571 | 21 | 2.8 s |
| 602 | 100,000 writes/s | 203,606 | 14 | 10.6 s |
| 603 | | 191,334 | 21 | 5.3 s |
| 604 | | 194,992 | 20 | 4.6 s |

**G1 to G8 had no violation,** and no node crashed. The runs had all 23 kinds of fault, 530,743 successful reads, and 160,636 refused, 260,036 unknown and 66,432 pending attempts.
None of the 18,132 keys with only refusals or errors had a record. No run used the race detector or gateways, and G9 was not checked. The check requires that a refusal has
`retry_after_ms`, so it does not test the value of 4 s. The recovery of 10.6 s followed `node-outbound`, `flip-bit` and `pause` under the flood; its cause was not examined.

## After the first release: cluster version 2

A language model that wrote none of the changes since `0328a7b` replayed the known faults with other inputs, from the documentation, over HTTP, the command line
and the Go client. It upgraded two worlds of the released binary, with listings, bids, trade offers, drops, claimable items, pending requests and 2,000 queued
transfers, and used them afterwards. It then wrote the three fixes below, so those have had no independent review.

| Steps | Got | Cause | Test, which failed before the fix |
| --- | --- | --- | --- |
| Restore a backup of version 1, and compensate an entry that was compensated before it | Paid twice | The restore raised the stored version, so no shard ran the steps of an upgrade | `TestFreezeOfVersion1HoldsEscrowAfterUpgradeOrRestore`, for the cause; the compensation was repeated on real processes |
| Under version 1, confirm a trade and be frozen. Finalize; the other party, on another shard, confirms | The gold moved | Only the player's shard knew of the freeze. The changelog asked operators to repeat each freeze, but nothing lists frozen players | The same |
| A player's own client transfers; a service sends `abandon_key` for that key | `key_abandoned`, "no write was executed" | A service ignores players' writes, so that a player cannot imitate a charge. Unlike the status read, `abandon_key` had no `include_player_writes` | `TestServiceCanSettleTheWriteOfAPlayer` |

The first was found only because the second's fix passed its test and the real upgrade, and still failed after a real restore. Each shard now broadcasts its freezes
when it leaves version 1. That visits every player once, which was not timed at full scale.

Not fixed, and now documented: a key that version 1 recorded in upper case or decomposed executes again in its canonical spelling, because the stored hash cannot be
normalized. A trade offer from version 1 does not count toward a new one. One suspicion was wrong: `buy` and `cancel_listing` on an unannounced auction
do not answer `listing_not_found`, but their codes follow from the form of the ID alone, so they reveal nothing.

**The check's model was out of date.** Seeds 401 and 402 failed three rules, with 124 of 180 inventories each, because it rounded each sale's fee down. The documented
rule now rounds up on a listing's total, and with it every inventory is exact. The check also gained `abandon_key` racing with its write, freezes, chosen claims,
discards and draws, whose winners it computes from the seed. Where the results allow a freeze on either side of a listing's close, the listing's final state decides.

| Seed | Commit | World and faults | Keys | Fault episodes | Longest recovery |
| --- | --- | --- | --- | --- | --- |
| 403 | `0d521dc` | 12 nodes | 38,932 | 11 | 5.4 s |
| 404 | `0d521dc` | 12 nodes | 39,314 | 10 | 5.6 s |
| 405 | `ebfd772` | 12 nodes | 52,432 | 12 | 13.1 s |
| 406 | `ebfd772` | 20 nodes in cells of five | 48,263 | 11 | 12.6 s |
| 407 | `ebfd772` | 12 nodes; empty and old disks, kills, shard moves and isolation | 52,848 | 9 | 21.3 s |
| 408 | `e822237` | 12 nodes, a flood of 30,000 writes/s | 64,061 | 12 | 4.6 s |
| 409 | `e822237` | 12 nodes | 42,034 | 13 | 6.7 s |

**G1 to G8 had no violation of the 64 rules,** and no node crashed. The machine's load average was about 100 to 200, so G9 was not checked, and the recovery times are
not measurements; that of 21.3 s followed a shard move. No run used gateways, the race detector, wrong clocks, or a history too large for memory.

## Cluster version 4: deadlines, clocks, power loss, libraries and the upgrade

A language model that wrote none of the product extended the check from `docs/`. On version 4 the earlier model failed five rules, because it took each close from the listing's creation time.

| Need | Chosen | Not chosen |
| --- | --- | --- |
| A shard's open time, which no client sees | Two bounds: confirmed controls and killed regions below, unconfirmed controls and silences of the ledger above | A fixed slack, which is either blind or fails on a slow machine. Trusting `closes_at`, which is the thing checked |
| Wrong clocks | An overlay of Go's `time` package that adds an offset from a mapped file. Nodes' log lines then had the shifted dates | Time namespaces do not shift the wall clock, and Go reads it without libc |
| Lost unsynced writes | ext4 on a loop device, shut down without a flush. An unsynced canary file shows each loss | A kill, which keeps the page cache |
| Other clients | The conformance suite's drivers | A second workload in each language |
| Tests of the rules | Falsified copies of a stored record | A short real run, whose contents depend on the machine's load. One remains, and asserts only rules that no delay can change |

| Planted in the nodes | Result |
| --- | --- |
| The log is not synced | After a power loss of the world, shards halt on their lost entries. The run fails before its rules |
| No grace period | 3 of 44 timed closes are early |
| A drop's time runs during a pause | 20 of 151 are early, and `suspended` is wrong 3 times |
| A superseded switch is confirmed | It survived one run, which replayed no such switch. The workload now replays each, and 12 of 30 confirmations are false |

The runs were on a shared machine of 32 cores, at a load average of 50 to 300, while the product was still changing. The six steps of an upgrade count as episodes.

| Seed | Options | Keys | Reads | Episodes | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | Clocks, libraries | 8,753 | 5,905 | 4 | No violation, once the rule below was corrected |
| 2 | Power loss | 7,073 | 3,577 | 3 | Likewise |
| 3 | Upgrade | 25,866 | 16,692 | 14 | Five drop IDs rounded to another drop's. The binary preceded `f17d71fb`, which fixed that; no later run repeated it |
| 5 | Cuts, libraries; the stored record | 3,959 | 2,997 | 2 | No violation |
| 6 | Kills 12 s apart | 20,049 | 14,141 | 4 | No violation |
| 7, 11, 31 | Clocks, power loss, libraries | 77,939 | 52,337 | 33 | No violation |
| 12, 32 | Upgrade, power loss, libraries | 85,159 | 54,532 | 31 | No violation |
| 33 | Faults 12 s apart | 40,483 | 27,965 | 4 | No violation |
| 34 | Cells of five, power loss, libraries | 4,479 | 2,108 | 2 | **Failed:** see below |
| 34 | The same again | 12,344 | 8,722 | 7 | No violation |
| 4, 5, 6 | On `be9da522`: clocks; an upgrade; faults 12 s apart. The first two with power loss and libraries | 114,562 | 78,171 | 37 | No violation |

**One rule was wrong.** It took a drop's default opening from the result's timestamp, which is that of the last confirmation, and so called up to 30 closes of a run early. It now takes the drop's `opens_at`.

**Seed 34's first run** served almost no write for 100 s after a cut, so 27 transfers missed G7's 30 s, and one side of the cut accepted no transfer. No other rule failed. The load average was about 290,
round trips within a cell took 0.8 s, and connections timed out in all regions, as they do when the WAN emulator in the check's process is starved. At a load average of about 70 the same episode recovered in 0.6 s.
Starvation is the likely cause and not a proven one.

The upper bound of a deadline is exact only 10 s after a shard's last possible gap. Seed 6 with kills had 31 such closes, and 647 accepted requests with a finite bound; runs with dense faults have few.
[The README](../experiments/promise-check/README.md#what-it-does-not-cover) lists what is not covered.

## At commit c31cd376

Three runs (wrong clocks and power loss; an upgrade with a rollback; overlapping faults) had 113,410 keys, 78,118 reads and 42 episodes. One case of "no listing closes early" failed, in seed 6.
A drop's auction was sold 11.7 s after its cell had been killed and restarted, and the drop had been paused for 3.5 s of those. The rule had counted the grace period in the drop's open time.
The grace period is in the shard's, because it only lets queued messages arrive, and they arrive during a pause too. The rule now uses the shard's, and the saved record passes it; docs/listings.md says so.

## Orders, item updates, demotion and stalls

A language model that wrote none of the product extended the check from `docs/` and the API's schema. Each new rule has a falsified record that violates it. No defect was planted in the nodes.

| Need | Chosen | Not chosen |
| --- | --- | --- |
| A book's priority | The interval in which each order has certainly rested, and a bound on each fill's time from its counterparty's orders | A replay of the book: orders of one entry share a timestamp, and no client sees when one expires |
| Conservation | Each order's entries add up to its fills and fee; each taker's fills equal its makers'; the final inventories | Totals alone, which hide a refund to the wrong player |
| Faults around a demotion | Episodes of their own, with one fault per cell, which wait for `sunreach_replica_demoted_nodes` | Ordinary node faults, which end before the 5 s, and would get few turns among about 35 kinds |
| Packed inventories | The check decodes them itself, and makes each client read 12,000 stacks first | The workload alone, which reaches a client's 10,000 stacks too late |

The runs shared 16 cores with builds and tests, at a load average of 20 to 420. Seeds 1 and 2 preceded the new rules.

| Seed | Commit | Options | Keys | Reads | Episodes | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `a6d3e143` | Clocks, power loss, libraries | 33,742 | 22,168 | 16 | No violation |
| 2 | `a6d3e143` | Upgrade, power loss, libraries | 41,830 | 23,689 | 13 | **Two rules failed:** see below |
| 4 | `a6d3e143` | Only demotions and stalls, libraries | 16,578 | 10,521 | 2 | No violation |
| 6 | `89de4dbd` | Clocks, power loss, libraries | 31,112 | 23,856 | 10 | No violation |
| 7 | `89de4dbd` | Only demotions and stalls | 37,591 | 26,521 | 10 | No violation |
| 8 | `c26cee22` | The same, in cells of five | 18,564 | 14,444 | 6 | No violation |
| 11 | `b23f3d87` | Clocks, power loss, libraries | 42,580 | 33,827 | 14 | No violation |
| 12 | `b23f3d87` | Upgrade, power loss, libraries | 30,919 | 22,319 | 15 | No violation |
| 13 | `b23f3d87` | Faults 12 s apart | 50,050 | 42,198 | 7 | No violation |
| 14 | `3453c180` | Clocks, power loss, libraries | 34,431 | 27,042 | 10 | No violation |
| 15 | `3453c180` | Upgrade, power loss, libraries | 27,637 | 20,392 | 14 | No violation |

Seeds 11 to 13 had 3,023 fills of resting orders, 22,938 comparisons of priority, 5,918 item updates, 13,941 packed inventories, and 28 elections during stalls. The check cannot tell an early election from one by the ordinary timeout.

**A wrong answer.** In seed 2 the Go client answered 13 valid writes with `upgrade_not_finalized`, 2 to 26 s after the finalization, in an episode with a power loss of the world. It counted a failed refresh of its routes
as a confirmation of version 3. `3e6a5ec5` has the fix.

**One rule was relaxed.** In the same run 28 answers differed from their key's first in the message of `insufficient_quantity`, which the two binaries word differently. docs/errors.md calls only the code stable,
so a key that starts before the finalization is now compared without its message. All other keys are compared whole.

## Receipts, debts, mail, moves and filters

A language model that wrote none of the product added these rules from `docs/`. Each has a falsified record that violates it. No defect was planted in the nodes.
The new writes belong to customers with a currency of their own, so the rules on keys, versions and ledgers apply to them unchanged, and those on listings and drops need not know of moves.
Moving the market's own players would cover more, such as proceeds for an old ID, but nearly all of them are `player_busy` all the time.

The runs shared 16 cores with builds and tests, at a load average of 70 to 210. Seeds 101 to 103 at `6df278f2` preceded the new rules.

| Seed | Commit | Options | Keys | Episodes | Result |
| --- | --- | --- | --- | --- | --- |
| 101 | `6df278f2` | Clocks, power loss, libraries | 39,110 | 13 | No violation |
| 102 | `6df278f2` | Upgrade, power loss, libraries | | | **No verdict:** a node exited |
| 103 | `6df278f2` | Faults 12 s apart | 40,919 | 6 | No violation |
| 5 | `6df278f2` | 30 s | 10,401 | 2 | **A wrong answer** |
| 102 | `3ab1d55f` and its fix | Upgrade, power loss, libraries | 44,336 | 14 | No violation |
| 7 | The same | Libraries | 31,382 | 7 | **One late transfer** |
| 7 | The same | Only that episode's four faults | 34,012 | 8 | No violation |
| 201 | `a3a1352d` | Clocks, power loss, libraries | 37,813 | 12 | No violation |
| 203 | `4b7a1d80` and the fix | Only cuts and kills | 47,626 | 21 | **One rule was narrowed** |

**A wrong answer.** An `abandon_key` under an ID from which its player had moved was recorded as `player_moved`, with its own fingerprint. The write under that key then got `key_conflict`, 11 times in 30 s.
It now gets the abandonment's result (`TestAbandonmentUnderAClosedIDCausesNoConflict`).

**A node exited** on an I/O error during a power loss of the world, which it should not have seen: the check sent SIGSTOP and shut the disk down at once, but a process stops only when the signalled thread leaves the kernel. That is inferred from the log. The check now waits for the stop.

**One late transfer** returned 32.2 s after a repair. For 90 s every shard, in all three regions, had a fraction of its usual rate at the same times, while several builds ran. That suggests a starved machine, but the nodes' logs were not kept, so it is not proven. The rule is unchanged.

**One rule was narrowed.** Under a moved player's new ID, 18 attempts under a recorded key got `region_unreachable`. Each had another payload than the record, or followed an abandonment, and so had to ask an earlier ID, as docs/accounts.md says.
Only those attempts are exempt; a retry of the recorded write is not. A second reader found that it follows the docs, but does not check that an earlier ID's region was cut off.

Simulator seeds 1 to 500 at `6df278f2` had two failures, both of the workload: in seed 124 the player who had switched trading off moved, so it stayed off, and seed 395 named a region too early.
Seeds 501 to 3,500 then passed, a thousand each on three later commits, and so did seeds 1 to 500 at `9e99fcaf`. A run with wrong clocks at that commit (seed 301, 21,499 keys) had no violation.
At `30e8b266`, after the testers' fixes, seeds 1 to 500 and three runs had no violation: wrong clocks (seed 401, 42,942 keys), an upgrade (402, 25,627) and faults 12 s apart (403, 44,088).

## The release of cluster version 4

A language model that had written none of the product made these runs, on 16 shared cores at a load average of 3 to 130. `ed67968f` and `9e690ac4` have the same node code.

| Seeds | Commit | Options | Keys | Episodes | Result |
| --- | --- | --- | --- | --- | --- |
| 501 to 503 | `597a2ca8` | Clocks; faults 12 s apart; an upgrade | | | **No verdict:** 25 crashes of nodes |
| 501 | `0570bce5` | Clocks, power loss, libraries | 41,979 | 11 | No violation |
| 502 | `0570bce5` | Faults 12 s apart | 46,603 | 7 | No violation |
| 503 | `0570bce5` | Upgrade, power loss, libraries | 29,400 | 14 | **A shard did not serve** |
| 503 | `af8782fb` | The same, after the fix | 24,325 | 15 | No violation |
| 511 to 513 | `7d9fa279` | Seven cells; a flood of 30,000 writes/s; nodes with the race detector, whose reports were not read | 72,080 | 22 | No violation |
| 521 to 523 | `2b913c51` | Clocks; an upgrade; faults 12 s apart. The first two with power loss and libraries | 115,880 | 36 | No violation |
| 531 | `ed67968f` | Clocks, power loss, libraries | | | **No verdict:** the check itself crashed |
| 531 | `9e690ac4` | The same, after the check's fix | 41,062 | 15 | No violation |
| 532 | `ed67968f` | Upgrade, power loss, libraries | 22,510 | 15 | No violation |
| 533 | `ed67968f` | Faults 12 s apart | 47,106 | 7 | No violation |
| 534 | `9e690ac4` | Cells of five, libraries | 30,022 | 10 | No violation |
| 535 | `ed67968f` | Libraries; nodes with the race detector, which exit at a report | 28,992 | 10 | No violation and no report |

**The nodes' crashes** had one cause: a node panicked when a caller abandoned a unary read that it shared with others. `f166cc36` has the fix.

**A shard had no leader for 40 s.** A leader reported a node as demoted once it had applied the suspension, which is before any disk has that commit index. The check then killed both voters, and they awaited the
dead node until it returned. The package's tests had missed it, because they also wait for the membership to settle, which the metric does not show. A replica now reports a demotion only once it is stored
(`TestCellRecoversFromPowerLossAsSoonAsItReportsADemotion`). The check is unchanged.

**The check crashed** before its load, because it mounted the disks of a new world concurrently without a lock.

Simulator seeds 5,001 to 5,300 passed at `597a2ca8`, 5,301 to 5,600 at `2b913c51`, and 5,601 to 5,900 at `ed67968f`.

### Earlier releases

These steps follow the user documentation, on nine real nodes in three regions, or on `sunreach dev`. The old binaries and clients were built from their commits, and the new one with the release's profile. All passed at `2b913c51` and at `ed67968f`.

| Step | What is compared |
| --- | --- |
| Each of 0328a7b, 7db0073 and 959f11a creates, loads and backs up a world, and is killed. The new binary opens it, finalizes, rotates the token key and restarts. It also restores the backup | At version 3, at version 4 and after the restore: about 60,000 ledger entries field by field, 300 inventories, 15 reads and 9 replayed keys, and the audit. The old listing, auction, drop and trade are then used, with exact balances |
| `sunreach restart` upgrades a world of 959f11a, rolls it back and upgrades it again, under that commit's benchmark | Every answer, by that commit's checker |
| The finalization and a rolling restart, under that commit's Go and TypeScript clients | Each balance with the results, and Go's event streams with the balances |
| That commit's quick start, its `curl` and `grpcurl` examples, and its TypeScript and Go examples. It had no C# client | The output that its documents show |

The comparison allows what the documents do: a listing's `version` and `closes_at` may rise, and messages and consistency tokens may differ. The worlds have about 10,000 players and 350 writes/s, and no latency was judged.
