# The order book

**Problem.** Materials sold through listings, so all buyers raced for the cheapest ones. In a trial, 51 buyers of 500 ore from 600 sellers made 20,048 buys, of which 94% were rejected, and the median buyer waited 28 s.
There were no buy orders.

## Decisions

Only the chosen options were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where a book lives | One shard in the world, by a hash of the two names. Clients route its depth without a catalog | A book in each region: local answers, and trading during a cut, but five prices, and thin books in small regions. A catalog field: changing it would need a migration of the escrow |
| Who numbers an order | The player's shard, which also keeps the record that reads show | The book's: `held` could not name the order, a player's orders would be on all shards, and a restored shard's 32,000 IDs a second would bound a book |
| The kind of its ID | That of trades. It inherits their archive, its pruning, the audit's and the repair's counts, and the skipping of rounded values | A new kind: a drop's auctions use the remaining four values of the three bits |
| The result | `filled_quantity` and `resting` share the 32 bits of `Result.Asset`, which bounds a quantity to 10^9 | A third integer in every stored result |
| Who sinks the fee | The seller's shard, from the order's total so far | The book's, which has no ledger for a remote player |
| Time priority after a restart | Rows are keyed by arrival, so loading rebuilds each level's list | Storing the links, which makes each change dirty three rows |
| A frozen player's resting order | Cancelled when an order reaches it | Skipped, as a listing is: every later order would pay for passing it |
| One's own orders | Skipped, and an order that would rest across one is rejected | Rejecting every order that meets one: a seller of ore could not buy any. Cancelling the resting one: a surprise |
| A cancellation's rate limit | Its player's only | The book's: a hot book would keep players from their escrow. Each cancellation that reaches the book needs an admitted order |

## Bounded work

A limit for each order does not bound an entry: 2,048 orders of 1,000 fills each fit in one. So an entry has a budget, and an order that arrives after it is spent waits in a replicated queue.

- An order that starts runs to its end, at most 1,000 comparisons. Suspending it halfway would make `all_or_none` depend on freezes and expiries between two entries.
- A failed `all_or_none` removes nothing, so it can be repeated without end. With one queue for a shard, that would starve its other books. The queue is fair between books, by each order's possible fills.
- Expired orders and those of frozen players do not count towards the 1,000, or a mass expiry would hide the live ones. An order that meets 1,000 of them removes those, and waits for the next entry.
- Refusing the excess as `overloaded` at the book was not an option: a refusal must have no effect, and the funds have left the player's shard by then.

## Measurements

All are from 8 CPUs of a shared machine, where one run of a benchmark differs from the next by up to 70%.

| `BenchmarkBook`, on the book's shard | Empty book | 1M resting orders |
| --- | --- | --- |
| An order that rests | 1.2 µs | 1.6 to 2.3 µs |
| A purchase with one fill | 1.6 µs | 2.2 µs |
| Each fill of a large purchase | 0.9 µs | 1.4 µs |
| An entry that spends its whole budget | 2.0 ms | 2.9 ms |

So 1M resting orders add up to 1.1 µs to a request that costs 90 µs or more in all. A prefetch of the resting rows was not tried.

- **One cell**, with 4,000 background writes/s, 1M resting orders and 40,000 requests/s on the book: all were answered in two valid runs, and the one that was checked had no violation. In the worst second,
  the bystanders' p99 was 10.2 and 6.7 ms above its baseline, and 11.8 and 22.3 ms on the book's shard. That misses the target of 10 ms; the median second is within it.
- **An empty book** gave two invalid runs, whose generator stalled. The second one's last six seconds had a p99 of 47 to 48 ms, against 46 ms with 1M resting orders.
- **The ceiling** of one cell was 91,000 to 95,000 answers/s of 130,000 offered, in an invalid run without a violation. Before that, all processes stalled for about 1 s at 80,000/s, for an unknown reason:
  there were 4 elections, and some bystanders got no result for 3 s.
- **`order-book`** itself overloads those CPUs with its 15 nodes: 36,430 answers/s and no violation, in an invalid run.
- **Other operations.** `BenchmarkApply/mixed`, run at the same time for both builds, took 5.3 µs before item states and order books and 5.4 µs with them. `BenchmarkPlayerSize` has 260.6 bytes for both.
- **The slowest order** skips 1,000 of its player's own, so 16 spend an entry's budget. One player that sends only those gets 6,500 to 16,600 requests/s in `bench-api` (`create_order/large`), against about 34,000 for ordinary ones.

## Bystanders on the book's shard

On 16 CPUs `order-book` was valid: the worst bystander p99 was 46.1 ms against a baseline of 42.5, but the probe on the book's shard had 39.9 against 20.2.
A build that logged every slow probe, log write, turn and change of `GOMAXPROCS` showed three causes, none of them matching:

| Cause | Evidence | Done |
| --- | --- | --- |
| The [governor](parallelism.md) keeps a node below 0.6 cores on one processor. Encoding a checkpoint is then 30 ms of cycles without a pause, in which no frame is read | The leader's checkpoints began bursts of probes at 37 to 51 ms, which ended when the limit was lifted 28 to 36 ms later. They occur before the event too | The loop lifts the limit after six steps of a checkpoint |
| On that processor a round's work is serial, and grows from 2.5 to 7 ms | The median second rises by 4 to 7 ms | Nothing: a lower threshold costs CPU in every world. A run with 0.4 was spoiled by a host that withheld a third of the CPUs |
| The host and the shared disk | Log writes of 10 to 17 ms on all nodes at once | |

Afterwards, in one run with another seed and other changes: 45.6 ms against 42.0, and 29.9 against 18.4 on the book's shard. So the bystanders are within 10 ms, and that probe alone is 11.5 above its own baseline.

A later pair with two regions on 8 CPUs still had such seconds, so the lifted limit removed only one source of them. With 1M resting orders the probe's median second was 29 ms and its worst 37, against a baseline of 18; on an empty book 25, 35 and 20.
The worst bystander p99 was 74 ms, in the other region, and 49 ms. The nodes took 88 and 82 µs per write. So one pair does not show that resting orders cost nothing.
In a last logged run, no burst above 32 ms began with a checkpoint's encoding. Most, and the worst second (53 ms on the probe, 94 among all bystanders), came with log writes that were slow on all three nodes at once,
so from the shared disk. One began with a collection, during which the limit cannot be lifted, and several showed only nodes on one processor. Separate disks are needed to measure what remains.

**The ceiling**, with two regions on 16 CPUs: 80,000 and 120,000 requests/s were all decided, with a bystander p99 of 45 and 50 ms. Of 160,000, 200,000 and 240,000 offered, the book decided 150,000, 170,000 and 180,000,
and the hot key limit refused the rest. The worst bystander p99 was 77 ms, and there was no election and no violation.

## What other traffic pays

In a profile of `launch-day-cell`, which uses no order, receipt, mail, item state or move, the functions of those features had 0.4 of 82.8 CPU-seconds: 0.5%.
Two thirds of that was the search index reading each listing's document for its properties. The rest was the account's standing, bindings and debts, at 0.07% or less each. After the index stopped that,
they had 0.2 µs per write in all, about 0.2%. Inlined branches and larger structs are not visible in a profile.

## Checks

`TestBookMatchesModel` compares every result and the depth with a list that is sorted for each order. The history checker cannot replay a book, because a history does not show the order within one entry.
It checks each order against its results, that a book's purchases equal its sales, and that no order rests across, or fills before, an earlier one that is still open at the end.
