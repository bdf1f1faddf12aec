# limits17-2: one subject's narrow property searches got others' searches refused

**Found by** a tester, a model.

**How it showed.** One `read_only` subject sent batches of 1,000 searches of 0.1 s each on 8 connections. 114 of a game server's 138 searches were `overloaded`.

**Cause.** A stage was bounded only by its charges, which are estimates until a flow's first searches have ended. So a stage kept its slot for 3 s, and a whole batch was admitted at a thousandth of its cost.
By reading, a refused search also counted as a sample of half its estimate, which lowered the flow's correction again.

**Fix.**

- A stage reads the clock after each search with property filters. After 10 ms it completes what it has, leaves its slot, and waits for another turn.
- The rest of a batch that had computed far beyond its charges was refused too, until [fixes18e-3](fixes18e-3-idle-node-refuses-batch.md) removed that.
- A refusal is no sample.

Yielding inside a search was not tried: it holds the index's read lock, so it would block the feeds while it waits.

**Tests.** `TestSlowSearchesLeaveTheirSlotAndAreAllAnswered`, `TestRefusedSearchesAreNoSampleOfTheirCost`. In the script none of 693 searches is refused, with a median of 1 ms and a p99 of 119 (165 with 32 connections).

**Cost.** Searches with property filters no longer overlap their cache misses with each other, and each takes the read lock. With the queries of `BenchmarkAffixSearch` that is within the noise of a busy machine: 67 to 83 µs alone and 67 to 76 in groups of four with one or two ranges, and 254 to 270 against 251 to 302 with three. One search still keeps its slot until it ends, which is [fixes18e-2](fixes18e-2-long-searches-block-searches.md).
