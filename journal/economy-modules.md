# The economy's modules

## Problem

`economy.State` had 39 fields and 235 methods, and a new operation edited about 21 files. Three properties caused wrong answers, or were about to:

- Escrow had five private forms (a listing's goods, its deposit, a bid, a drop's waitlist, a trade's offer), each with its own bookkeeping.
  A rule on one path, such as a freeze, was missing on the others.
- `IsOperator` compared opcodes, so an appended operation would have been an operator's and ignored freezes. A request that no case matched went to the trade handler.
- `message.argument` and `Result.Reference` each had five meanings.

The change had to keep every result, message and stored byte of version 1.

## The guard

Before any change, the released code recorded a log of ten shards in five regions (`TestRecordGoldenReplay`): 690 KB, with all 23 operations and
every message kind and timer. `TestGoldenReplays` compares results, change feeds, outbox bytes, stored records and the state hash after each 64 entries,
once with checkpoints that run across entries and once with a reload after each. It takes 1.3 s.

In the released code it covers 1,584 of the 1,679 statements outside queries, scans and loading. Of the rest, most build entries or handle corrupt input.
Four rules are not in it: `outbox_full`, which needs 16M messages; `buy_drop` at the limit of pending requests; a claim of 1,000 stacks; and a
compensation without evidence. Random writes alone missed about ten rejections, so the recorder also has scripted scenarios, and changes single fields of commands.

The fixture has the entries themselves, not a seed, so a change to the generator or to `EntryBuilder` cannot change it.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who changes an escrow record | The module, next to its `Move`, which has the ledger, totals and item locations | `Move`, through a pointer to the quantity. A closed listing still shows its quantity and highest bid, and an offer is a blob, so the stored bytes would have changed |
| Dispatch | An array of functions by operation, checked for completeness at load | A switch, which cannot be checked |
| Messages | Four types over one encoding; a module converts `Arguments` to a type of its own | A layout per kind, which changes the bytes |
| Auctions of a drop | `drop` imports `market`, which sees it through an interface | A second auction implementation |
| `Result` | Named constructors and getters; the two stored integers stay exported | Unexported fields: tests and the details of rejections use them everywhere |
| Reads | `translation/queries`, on a view of the modules | Protobuf in the state machine |
| Ownership | `topology.ShardMap`, with separate functions for an ID's creator and region | A map in the log, which only splitting a shard needs. Today's is derived from the layout |

Only the chosen options were built.

One check became narrower. The running total of held value used to be recomputed from a listing's record at each change. Now `Move` maintains it, so
the online check finds a message that differs from what was moved, but not a record that does. The audit, a reload and the tests' invariants still compare it with the records.

`Move` cannot fail, so a rule that stops value belongs in `holdings/checks.go`. Version 1 checks only when value leaves an inventory.

## Cost

`BenchmarkApply` at the commit that split the package and at its parent. Times are the median ns per operation of three alternating runs, with a million
players. That machine was contended, and one commit's runs differ by up to a factor of two. Instructions are from Cachegrind, with 6,000 players, as the
difference between runs of 10,000 and 40,000 operations; they include the benchmark's generator and checkpoints.

| Operation | Time before | Time after | Instructions before | Instructions after |
| --- | --- | --- | --- | --- |
| `transfer_uniform` | 1,968 | 1,927 | 9,882 | 10,135 (+2.6%) |
| `loot` | 1,218 | 1,228 | 8,135 | 8,184 (+0.6%) |
| `list` | 2,395 | 2,484 | 12,308 | 12,385 (+0.6%) |
| `buy` | 8,574 | 7,550 | 42,178 | 42,873 (+1.6%) |
| `mixed` | 3,351 | 3,479 | 16,862 | 17,044 (+1.1%) |
| `hot_bid` | 4,682 | 4,095 | 21,281 | 21,638 (+1.7%) |

Five simultaneous pairs on a busier machine gave median ratios of 0.85 to 1.17, six of eight between 1.05 and 1.08. So apply costs a few percent more at most,
which these timings cannot resolve. A transfer's 250 instructions are spread over building positions, calls between packages and the method value of its handler.

## What went wrong

The first version made `get_player` two to three times slower, with 22 to 26 allocations instead of 4. `holdings` returned its containers' iterators from methods that were
just over the inlining budget, so each loop's body and variables moved to the heap. The iterators now only wrap a method that takes the callback, and
`TestPlayerReadAllocatesOnlyItsResponse` counts the allocations. The golden replay could not notice; `BenchmarkQuery` did.
