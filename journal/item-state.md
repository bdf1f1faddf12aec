# Items with a mutable state

**Problem.** To enchant, repair or bind an item, a game had to sink it and mint another. That changed the serial and ended the provenance, so studios needed a second database, which is not atomic with the cost.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where the state is | In the bytes of the attributes, behind the byte 0xff, which no UTF-8 text contains. Every release has refused attributes that are not UTF-8 | Fields in the item's record, in `Amount`, in messages, listing images, offers and the search index: six formats, each a place to forget the state, and memory for every item |
| An item with only attributes | Keeps its bytes, so its record, messages and index entry are as large as before | A header on every item |
| What can be updated | An available item | One in escrow: a seller could change what a buyer has seen, and a binding could begin in transit, which needs the return paths and the dated history of the catalog's bindings. Now one check, `CheckDebits`, covers every path |
| The new version | One for all items of a write, above each of theirs | Each item's plus 1. A result has room for one number, and a restore makes versions jump anyway, so a client could not compute it |
| Properties in an update | Merged, with a list of removals | Replaced as a whole: a repair would need a read, and would race with an enchantment |
| The provenance | Each update has the new state, and the first also the minted one | The state in every mint's entry, which would cost all items that never change |
| An operator's switch | A mint reason's also blocks updates | None: an exploit of enchantments could not be stopped |

Only the chosen options were built.

**Cost.** On a shared machine, `BenchmarkApply/loot` took 2,036 ns before and 2,041 ns after when both ran at the same time. Run one after the other, it was 16 to 22% slower after, within that machine's noise.
In `bench-api`, a batch stream makes 57,000 updates a second, against 69,000 exchanges without one.

**What went wrong.** `properties` is the first map in a write request, and the generated marshaller writes a map in random order. The history checker hashes payloads with it, the operator trail stores
requests with it, and nodes forward responses with it, so one simulator seed gave two traces. Using the reflective marshaller in the first two places missed the third. `make generate` now makes the generated code sort the keys. The command itself sorts updates and properties, so a retry in another order is the same request.

**Tests.** `item_update_test.go` in `inventory`, `TestUpdateItem` on a running world, and the checker's `replayItem`, which the simulator and the `item_update` load feed.
