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

Its test falsifies a real record in 11 ways, at least one per promise. It also ran once against builds with a planted defect:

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
