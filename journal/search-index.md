# The search index

## Problem

Each region must search 3M listings at a p99 under 20 ms and up to 40,000 searches a second, while the world changes
about 40,000 listings a second.

All figures are from one 32-core virtual machine that other work loaded heavily (load average 15 to 110), unless they say
otherwise. Compare them only within a row or table. `go test ./internal/index/search -run xxx -bench .` and
`go test ./internal/service/derived -run xxx -bench Queries` repeat them.

## Which nodes hold it

The first version kept a full copy on every node. At full load that is 0.12 core (from a profile of one of 18 machines), 5 MB/s and 730 MB
per node, whatever the world's size. On 600 nodes it is 70 cores and 440 GB, for a load that 18 nodes serve with 43 cores.

The options were compared by arithmetic, and only the last was built. Per write of the standard mix, that profile gives about 290 µs
of work in all, of which searches are a tenth, and 0.8 µs on each node that holds the index. A packet costs a small machine about 0.1 ms.

| Option | The busiest of 150 nodes, µs per write | Why not |
| --- | --- | --- |
| A copy on every node | 1.9 + 0.8 = 2.7 | Three quarters of 600 nodes would pay for an index that a few searches a second use |
| Partitioned by shard | Above 2.7 | Every search visits every partition |
| By item type, 3 partitions | About 2.5 | The hottest partition has 40 to 50% of the listings, and the 15% of searches by category visit all three |
| By item type, 6 partitions | About 2.7 | The hottest item type alone has 17%, and the fan-out grows faster than the copy shrinks |
| By category | Not stable | The first category has half of the load, and a catalog update may change categories |
| A full copy on 3 × ⌈√N⌉ nodes of a region | 2.7, plus up to 0.3 for more searches; the other nodes 1.7 | Chosen |

The wrong guess was that the design's partition by item type would make the cost per node independent of the world's size. With Zipf
item types and category searches it gains a tenth, for filtered feeds, merged pages and a second hop. A subset needs none of these, and
pages, tokens and partial results stay those of one index.

The subset does not make the busiest node cheaper. With equal machines and shards an index node is the limit, as every node was before,
and the arithmetic gives about 70% of linear at 150 saturated nodes. What it allows is to give only those nodes more cores. In one run of
`steady` at scale 0.1 on a loaded machine, with 48 nodes in one region, index nodes used 0.40 to 0.43 core and 360 to 390 MiB, and the others
0.31 to 0.35 core and 150 to 170 MiB (one node sampled per cell). Placing fewer shards on index nodes could so gain about a tenth, and was left out.
Cells without shards would reach about 90% on paper, but a node takes its catalog from its replicas, so they were not built.

The square root keeps all nodes of a region of up to 12, where a node's network could not carry the searches of three. At 600 nodes it
gives 165 index nodes. A third of the nodes would be 200, and a fixed number would not grow with the searches.

A relay through unary gRPC costs more than the search, so the Go client computes the index nodes itself, and the `relayed` flag takes
it away from one that is still loading. A refusal would have done that too, but HTTP clients would have seen it.

### Every other node

[Partitions](index-partitions.md) have since replaced this rule.

The square root left 18 copies at the full scale, which were half of `launch-day-cell`'s memory. The count is a trade-off: a copy costs the same CPU on each node that has one, so fewer
copies lower the total, but concentrate the searches. By arithmetic, with searches at 22% of the work:

| Index nodes of 3; 6; 12; 30 | Copies at the full scale | Capacity of 4 cells, relative to 4 times one |
| --- | --- | --- |
| All, up to 12 nodes: 3; 6; 12; 18 | 18 | 100% |
| Two per region | 10 | 53% |
| The square root: 2; 3; 4; 6 | 11 | 77% |
| **Every other node: 2; 3; 6; 15** | 11 | 91% |

Taking every other node instead of the first half keeps an index in the second cell, so a region searches while its first cell is stopped. Clients no longer compute the set: the routes mark it.

By itself that would have saved nothing in a region of one cell. A node without an index still kept its cell's listings in all six trees, since it serves snapshots from the same structure. It now only stores them.
If it becomes an index node, it sorts them in steps and relays until it has finished.

## The first structure

Version 1 had two sorted lists (by price, by closing time) per item type, currency and listing type. Each is a two-level B+
tree. A search keeps the best page so far and scans each matching list until it cannot improve, so no heap of iterators is
needed. An entry carries both sort values, so "closing soonest within a price range" either filters the closing list or
scans the price range, whichever its estimate says is shorter.

## What each change gained

| Version | Cold page of the 200,000-listing item | Per change | Bytes per listing |
| --- | --- | --- | --- |
| Compact records, found through each shard's map | 39 to 40 µs | 4.2 to 4.4 µs | 157 |
| The arena location in the entry; all results located before any is read | 12 to 14 µs | 4.4 to 4.9 µs | 181 |
| Leaves of 32 entries instead of 64 (not kept) | 9 to 15 µs | 4.4 to 4.9 µs | 184 |
| Listings stored as encoded protobuf, edits not prefetched | 7 to 10 µs | 3.4 to 4.0 µs | 244 |
| The same, with the edits' binary searches run in lockstep first | 6 to 10 µs | 2.5 to 3.1 µs | 244 |

The last two rows apply 32 changes per call and the others two, so only the last step of that column is a like comparison.

The wrong guess was that the tree would dominate. A profile showed 60% of the search handler in loading 20 results, as
three dependent cache misses each. After that fix the rest was decoding, building and marshaling each result again for
every search. Storing the bytes that the client receives removed all three. The whole handler went from about 53 µs to 21 µs
on a mix with cold pages, and no longer pays for marshaling listings afterwards. The cost is memory, and an encoding per
change on the event loop of each replica.

A cache of whole pages was considered and not built: a hot item's lists change with every batch, and a cold item is rarely
asked for twice.

With 3M listings on one cell, 40,000 searches and 4,000 new listings a second gave a p99 of 4.6, 3.6 and 5.9 ms at a load
average near 30, and 22, 11 and 12 ms in an earlier run at a similar one.

## Many shards, and wide searches

With 240 shards in a region, a batch has one or two changes per shard, and the prefetching above had nothing to overlap. The index now takes a
region's batch in one call, and prefetches the map slots and stored listings too. That needed `flat.Map` instead of the built-in one.

A search without an item filter visits every list. World-wide lists would double the cost of each change. Instead each list keeps its
first and last key beside its header, so that most are skipped unread, and the remaining seeks run in lockstep. Lockstep alone gave
1.5 ms for the unfiltered search, in one run.

Three alternating runs of `BenchmarkFullSizeIndex`, with 3M listings of 5,000 item types in 240 shards, at a load average of 30 to 55:

| | Before | After |
| --- | --- | --- |
| Per change, µs | 3.9, 4.5, 4.3 | 3.1, 2.7, 3.0 |
| No filter, ms | 4.7, 5.0, 5.1 | 0.21, 0.17, 0.17 |
| Only a price range, ms | 10.6, 10.7, 9.2 | 5.6, 7.0, 4.4 |
| The same by closing time, ms | 15.9, 17.6, 14.0 | 4.6, 6.1, 4.8 |
| 20 item types in a price range, µs | 33, 41, 30 | 39, 30, 35 |
| One small item type, µs | 1.8, 1.3, 2.5 | 2.7, 2.7, 3.0 |
| Bytes per listing | 250 | 264 |

With one read-write lock, a writer queued behind a wide search blocks every other search too. Wide searches and writers therefore take a
second, outer lock.

## One page for every search

Under a load generator whose players search with their sessions' tokens, version 1 collapsed and stayed down. A scan skipped the listings of
lagging shards and of other regions one by one, under the lock. So lag made searches dearer, which starved the feed and added lag. Searches by name,
by category and without an item type had costs of their own that grew with 55,000 item types.

Two prototypes and the final design, on 3M listings of 55,000 item types in 30 shards. The first three columns are the worst of two or three runs of the prototypes'
benchmark. The last has two runs of `BenchmarkFullSizeIndex`, which uses the same data, at load averages of 30 and 90.

| µs | Version 1 | Lists per region, category and world, with a shard mask per leaf | Copy-on-write trees | **Summarized trees** | Their rows read |
| --- | --- | --- | --- | --- | --- |
| One item type, Zipf | 3.6 | 7.9 | 17 | 5.1, 5.5 | |
| A region whose cheap listings are sold | 1,100 | 1.9 | 2.5 | 2.6, 2.4 | 139 |
| Token ahead of every shard | 6,700 | 0.7 | 0.3 | 0.3, 0.2 | 2 |
| Token ahead of the shard with the 50,000 cheapest | 530 | 5.6 | 7.1 | 3.5, 2.8 | 157 |
| Closing order within a price range | 33 | 45 | 42 | 12, 11 | 1,615 |
| A category, from a price | 340 | 5.1 | 6.0 | 3.9, 4.7 | 432 |
| All types, from a price | 6,800 | 3.1 | 6.4 | 7.7, 7.0 | 535 |
| 50 arbitrary types | 13 | 23 | 400 | 7.5, 7.1 | 140 |
| 5,000 arbitrary types | 1,600 | 4,600 | 33 | 8.4, 7.8 | 485 |
| 540 types, from a price | | | | 153, 101 | 6,783 |
| 1,375 types that are all expensive | | | | 388, 353 | 15,639 |
| One change | 2.8 | 7.7 | 14 | 7.9, and 6.1 with the route hints | |
| Bytes per listing | 278 | 494 | 846 | 489 | |

What makes the difference:

- **A summary per subtree:** its ranges of price and closing time, and its shards. The shard set is exact for any number of shards; the prototype's mask of 64 bits
  was not. It also replaces books per region for item types, whose ten seeks had doubled the cost of the commonest search. Categories and the world keep books per region.
- **The price tree serves the closing order too,** best first by the summaries' closing times. That replaces a scan of the whole price range.
- **Plans run side by side.** For a set of types, filtering the world's trees wins if the set has cheap listings, and merging the types' own trees if not. The table's second
  and third design each have one of these, and each loses a row by a factor of 17 or more. No estimate knows the correlation, so a search always advances the plan that has cost least.
- **Unsorted leaves.** An insertion writes one cache line instead of moving half a leaf. There are ten times more edits of a tree than searches.
- **Route hints.** A group's edits are prefetched in lockstep outside the lock, and then searched their trees again. Reusing the prefetch's route gave 13.0 and 9.8 µs per change against
  15.7 and 12.8, in pairs that ran at the same time at a load average of 75. In a node the cost was about 14 µs before that, because each batch finds the caches cold.
- **Block numbers instead of slices.** Marking the index took the collector 200 and 214 ms of CPU per cycle, which showed in a node's p99. Putting the small leaves into slabs hardly changed
  that: the cost is per pointer, not per object. With pooled blocks it is 56 and 80 ms. A change costs the same, and a search 6% to 13% more, in one pair of runs.

It is not one page in two cases. A set of types that avoids the world's best listings costs about ten rows per type; an index for arbitrary sets would need a tree per set. A deep page by closing time in a
narrow price range costs the lesser of that range and the rows that the filter rejects.

The price is three times the trees. Two ways to save a third were reasoned through and not built. Category bits in the world's summaries would lose exactness in combination with
shards and ranges. Merging the categories for a world-wide search would cost a seek per category, and catalogs may have thousands.

### The lock

`sync.RWMutex` makes a writer wait until the scheduler has run every reader that the previous writer blocked, so the feed starved on a saturated node even with cheap searches: 44,000 and 56,000 incomplete
pages of 280,000 in the prototype, against 2,700 with a lock whose waiting readers have no claim. The prototype then slept to let searches in. Now a writer prefetches outside the lock, which leaves them the gaps, and keeps
the lock for as long as it had to wait for it, up to 25 ms. The first test of that passed without the mechanism, because its woken searches never won a gap. It now takes the lock from the writer's own iterator.

### Names

Scanning the catalog was 23% of the CPU with 4% of searches by name. Stripping combining marks after NFKD was rejected on paper: it misses ø, ł, đ and œ, and it deletes the vowels of Devanagari and Thai.
Primary collation weights handle all of those. `x/text/search` uses them, but only scans. So the weights, numbered densely, go into a suffix array, and a frequent word's matches are cached as a bit set.

With 200,000 assets a word takes under 1 µs, and an intersection of three frequent words 90 to 140 µs. Building took 1.1 s, and 0.7 s with a table for ASCII. Searches by name would wait that long after
every catalog update, so an update keeps the old array and indexes only the changed names: 13 ms. [N-grams](catalog-updates.md#the-indexes-of-a-new-revision) have since replaced the array.

## Removal without a descent

Applying changes was 16% of a node's CPU at full scale, on one goroutine, so at three times the load the index alone needed more than a core. A profile had half of a change's time in
the descents' prefetching, which probed one 96-byte child per cache line, and a fifth in keeping summaries exact on the way down.

| Change | Why |
| --- | --- |
| A listing records its leaf and index in each of its six trees, and entries never move inside a leaf | A removal clears a bit, and needs neither a descent nor the item type's books |
| A leaf has one byte per entry for its shard | Whether a shard has another entry there is answered from one line instead of 24 |
| Summaries are updated from the leaf upward, until one does not change | Nearly every update ends at the leaf or its parent |
| An inner node has its 16 bounds in one array | A level of a descent is one round of prefetches instead of five |
| A bid overwrites its entries in the three closing trees | They do not sort by price, and no longer summarize it |

Together, in two pairs of runs at the same time at a load average of 47: 2.8 µs per change against 5.8, and searches 10% to 40% slower in the cache, because a child's summary is now
one step further. The changes were not measured separately. The estimate had been 1.1 µs. The first version gained only 1.5 times: prefetching `&node.field` made Go's nil check
load the node, which was the very miss to be hidden. What remains is about 100 prefetched lines per change, at 5 ns each, and a dozen single misses in maps and chunk lists.

Sorted runs with lazy deletion, as in a log-structured store, were reasoned through and not built. Buyers remove the cheapest listings, so the dead entries would gather exactly where searches begin.

### Memory

The positions and the larger leaf headers raised the index from 489 to 529 bytes per listing. Six entries of 32 bytes are the floor of the trees, 192 bytes, but a leaf that had split
kept a block of 48 entries for 24. Blocks now have ten sizes, and a leaf is compacted after a split or once 13 entries are unused. The generation of the last snapshot left the listings' map,
whose slots shrank from 24 to 16 bytes: a snapshot now marks its listings in a temporary array.

One run of `BenchmarkFullSizeIndex`, the three builds at the same time on a shared machine:

| | Before | Positions | With the smaller blocks and slots |
| --- | --- | --- | --- |
| One change, µs | 8.0 | 3.8 | 3.9 |
| A search of one item type: Zipf; cached, µs | 4.6; 2.3 | 5.8; 3.2 | 7.1; 2.7 |
| Of a category; of everything, µs | 4.5; 5.5 | 4.9; 7.5 | 5.8; 6.9 |
| Bytes per listing | 489 | 529 | 430, and 449 after 260,000 changes |

A write of `launch-day` has 0.6 searches on one node, and 0.27 changes on each index node of the world. So the slower searches cost about 1 µs per write, and the changes save 3 µs in one cell.

On 18 machines, splits were 12% of applying changes. Prefetching the moved entries' positions gave 4.1, 3.3 and 3.0 µs per change against 4.0, 3.8 and 4.3, and a load of 16 s against 20, at the same time on a shared machine.

Four trees instead of six, with the world's searches merging at most 64 groups of categories, were reasoned through and not built. They would save a quarter of the memory and a third
of each change, but a search without an item type would start at 800 roots instead of 20.

| Bug | Cause | Fix |
| --- | --- | --- |
| One listing with 1 KiB of attributes and 32 properties took its shard out of every search. A model found it by testing the unreleased build | The index rejected a listing over 2,048 bytes as malformed, a copy of the item's limits from before properties | The arena stores any size that the feed can frame, with four size classes per doubling above 512 bytes. `TestListingWithTheLargestItemStateIsSearchable` builds its listing from the item's own limits |
| That shard stayed out after the listing was cancelled, and `status` said ok | All replicas discarded it alike, so none had a snapshot for the others | A replica publishes a discarded shard again, at most every 10 s, and `status` names it meanwhile. Skipping only the bad record was rejected: a page would lack a listing without naming its region |
| A second page omitted listings that had appeared between the two pages' keys | The page token was the next listing's key | It is the key right after the last result's |
| With a least price and an excluded region, a page omitted listings of another region. A model found it minutes after the change | A leaf's best key used its own first selected region, but also stood for its later siblings. The random test had only two regions | The ID is that of the whole tree. `TestTiedPricesOfManyRegionsMatchFullScan` has five |

## Searches in stages

In `one-cell` a search cost about 21 µs, against 3 to 6 in the benchmark, and a third of them had a goroutine of their own for a name or a token. The searches of a message now share a goroutine, one view of the watermarks and one wait
for their tokens. Each is a sequence of steps that prefetch for the next, 16 of them take turns, and a page is encoded straight into its call's buffer.

| On a shared machine | Before | In stages |
| --- | --- | --- |
| A Zipf item type in `BenchmarkFullSizeIndex`, µs, two runs | 6.0, 3.8 | 6.7, 5.8 alone; 5.7, 3.5 in a batch |
| Searches in the profile of `one-cell`, µs per write | 13.0, 12.2 | 10.9 |
| Of those, allocation | 1.5 | 0.2 |

The wrong guess was that overlapping the misses would halve the cost. The benchmark's working set fits the last-level cache, so it shows nothing, and in a node the prefetch instructions themselves take 1.4 µs per write.
The profile does not count the goroutines' wake-ups that are saved. The largest remaining part belongs to searches by name, which run two plans and tested each row through the catalog's table of IDs; a selection now tests a dense ID directly.

A queue of searches across streams would give larger batches with many clients. It was not built: one caller's costly searches would then delay the others'.

## A lagging index

After a pause a node held searches for 400 ms and then returned pages with missing regions, beside healthy peers.

| Option | Result |
| --- | --- |
| Relay whenever the index lags by 1.5 s | Raised reads' p99 during a pause from 546 to 1,545 ms in the prototype. Healthy nodes, whose remote feeds came through the paused one, probably relayed to it. |
| Refuse, so that the client moves | Not built. It needs the same knowledge of the peers, or all nodes refuse during a cut. It also spends the clients' retry budgets, and HTTP callers would see it. |
| **Ask the peers for their watermarks, and relay only to one that is ahead** | Chosen. The `relayed` flag already moves the Go client, so about 20 searches a second are relayed. |

The probe is an ordinary search that matches nothing, so version 1 nodes answer it too, and it is sent only while a query has a reason. The first rule wanted the peer's report to cover the token. A report is older than
a fresh token, so a node 15 s behind still waited 85 ms. Now an old watermark yields to any current one.

`BenchmarkRecovery` with one cell, 500,000 listings, 15,000 new ones and 10,000 searches a second. Both versions have the new trees, and ran at the same time, once, at a load average near 100:

| | Before | After |
| --- | --- | --- |
| p99 in the second after a pause of 15 s ends | 406 ms | 31 ms |
| Pages with missing regions after it | 9,259, for 3 s | 0 |
| Pages with missing regions in the 14 s after a restart | 2,696 | 0 |
| Worst second's p99 in those | 124 ms | 83 ms |

The restarted node still relayed after 13 s. When the pause began, both versions returned 4,000 to 5,000 incomplete pages: the paused node's shards had no leader, so no index could reach the token.
`launch-day-pause` at scale 0.04 showed no difference, because that index catches up within a second.

The feed's log kept 10 s of changes, and copied them at each trim under the mutex that the event loop takes. It now seals segments of 128 KiB without copying, and keeps 30 s.

## Lazy removal

On 18 machines, applying changes was 13% of all CPU: 6.7 µs per change and copy, at about 100 cache lines. The aim was 1 µs, which is 40 lines from memory.

| Change | Why |
| --- | --- |
| A removal clears one bit, and a sweep reads 24 entries for each | A removal touched six leaves and their summaries. The positions of the entries, 24 bytes per listing, are gone too |
| A slot is reused only after a whole sweep | A dead entry would otherwise come back to life with another listing. A generation in each entry has no room, and a count per slot is a 3 MB table that every merge would miss |
| A search that meets 12 dead entries in a leaf asks for its compaction | This is the objection that ruled lazy deletion out before: dead entries gather where searches begin |
| Categories are bits of the world's summaries | Two trees fewer |
| A book of up to two leaves has no tree by closing time | Most of 55,000 item types are that small. The earlier attempt with three trees dropped it for all books, and a deep page took 11 ms |
| Leaves have 128 entries: sorted, with an unsorted tail of an eighth | An insertion writes one line, and a page is a run of entries instead of a selection sort |
| Price rows are in prefetched flat maps | Four lookups in built-in maps were a tenth of applying changes |

`BenchmarkLaunchDayMix` evicts the second-level cache before each batch. The columns of a group ran at the same time, on a machine whose other cores were saturated; µs:

| | Six trees | Lazy removal | | Six trees | With tags |
| --- | --- | --- | --- | --- | --- |
| A change | 2.31 | 1.39 | | 2.70 | 1.94 |
| A search of one item type | 3.8 | 3.0 | | 4.5 | 4.6 |
| Of a word; of two words | 38; 88 | 34; 65 | | 46; 107 | 32; 91 |
| Of a category | 13 | 42 | | 15 | 38 |
| The mix | 7.6 | 7.9 | | 9.0 | 9.9 |

With Zipf item types, in `BenchmarkFullSizeIndex`, a change took 2.1 µs against 2.7. A listing takes 290 to 320 bytes after loading, and 360 to 400 after 1.6M replacements, against 430 and 449 after 260,000 changes.
A write has five times as many changes, over all copies, as searches, so the dearer categories are a gain overall. In one profile each of `one-cell` with 1.5M listings, before the tags, changes had 500 samples against 577, and searches 2,224 against 1,854. So a world with two copies gains nothing.

| Tried | Result |
| --- | --- |
| Testing an entry's bit after copying it to its new index | The loads depended on each other: 0.76 s of 3.7. A mask first, and then copies, took 0.28 |
| Binary searches of all descents in lockstep, instead of prefetching all bounds | No gain |
| Bit masks instead of lists of indexes in a scan | No gain |
| A column of 16-bit item type tags behind each leaf | A category 49 to 41 µs, a word 40 to 35; two words 73 to 84 |
| Prefetching the bits of eight leaves' matches, and holding back the plan by price under a filter | A category 43 to 38 µs |
| Other regions' changes every 100 ms | Not built. With thousands of searches a second, some token always waits |

**The wrong guess** was that cache lines were the whole cost. With a fifth of them, a change fell by a third. What remains is flat: descents 27%, the maps and the arena 22%, the sweep 18%, appends, sorts and splits 17%.
Searches of one item type are near their floor, which is reading 20 listings. The other fifth of the searches is two thirds of the cost, and reads 1,000 to 12,000 rows each.
Immutable sorted runs for the world's trees would remove the descents, but multiply each wide search's ten seeks by the number of runs.

### A cache of wide pages

One run of lone searches with the mix's filters, on 3M listings; µs and rows read:

| Order and range | Share of the subject | A category | A word | Two words |
| --- | --- | --- | --- | --- |
| By price | 50% | 31; 1,577 | 27; 1,218 | 53; 929 |
| By closing time | 20% | 26; 1,328 | 21; 860 | 54; 1,428 |
| By price, in a price range | 22% | 39; 1,879 | 35; 1,582 | 167; 6,179 |
| By closing time, in a price range | 8% | 132; 11,198 | 81; 5,813 | 140; 6,237 |

Only the first two rows repeat, and they are half of the cost. A page cannot be reused for a fixed time, because its token covers every change that the index has. It could be checked against a log of the
insertions since, and its listings' bits. But category, type, currency, region and order make hundreds of pages, and a check of over 4,000 insertions costs too much. By estimate half of the categories' first pages would hit,
which saves 0.4 of the mix's 8.5 µs, or 0.25% of a write's cost. It was not built.

## Several processors for a backlog

On 30 machines a whole copy's one writer held the exclusive lock for 48% of the time at 600,000 writes/s, so the lock ended the scaling, not the cores. In `launch-day-cell` changes cost 8.3 µs per write over ten copies, and searches 11.3.

| Change | Its gain |
| --- | --- |
| Groups of 1,024 changes, whose lookups precede the lock; eight sets of trees, which up to four goroutines take; a sweep that waits until it can reuse the live bits | `BenchmarkChangeBacklog`: 1.37 to 1.17 µs of wall time per change. The serial sweep was then the largest part |
| The sweep in the same sets. It also sorts the leaves, so an insertion sorts at a third instead of an eighth, and a search asks for that sooner | 1.29 to 0.85 with the former row, and 1.53 to 1.37 µs of CPU in `BenchmarkLaunchDayMix`. That pair swept 16 entries per removal |
| Sweeping 16 or 20 entries per removal instead of 24 | Not kept: the arena grew to 1.75 and 1.6 times under churn, against 1.5 |
| A search for two tag bytes before a document is parsed for properties | That parsing was 0.39 µs per write |
| Live bits are prefetched a step ahead | A search of one item type 4.1 to 3.3 µs, the mix 8.9 to 8.1 |
| A node's best key has its region's first ID, so a price with thousands of listings leaves the later regions' books unread | Everything: about 13 to 7 µs; a category: about 33 to 21. These are of different runs. Without ties it gains nothing |
| Collecting a quiet region's changes for 90 ms unless a reader waits | Not kept: no gain in `launch-day-cell`. What had looked like a fixed cost per batch was probably the changes of remote purchases |
| Charging the item types' plan for its leaves when the search has a price range | Not kept: no gain for two words, because the world's plan costs as much |
| Queueing up to eight sibling leaves under a rare filter | Not kept: no gain |

**The wrong guess** was again that a few causes dominate. The first two rows and the parsing together took changes from 8.3 to 7.5 µs per write in `launch-day-cell`.

One profile each of that scenario, in µs per write while trading and during the drop. The machine was slower during the last, so that row is scaled by the cost of shard and ledger reads, by 1.29 and 1.23.

| | Changes and feeds | Searches | Publishing |
| --- | --- | --- | --- |
| Before | 13.1; 13.9 | 11.3; 11.9 | 1.9; 1.8 |
| With the first two rows, and cheaper leaderboards and compression | 11.8; 11.4 | 10.8; 11.5 | 1.6; 1.4 |
| With all | 11.5; 12.4 | 10.1; 11.4 | 1.6; 1.5 |

That is 2 to 3 µs of the 10 that were the aim. **What stands in the way:** ten copies each pay 0.75 µs per write for changes, and no function has a seventh of that or of a search. Searches gained far less than in their benchmark, whose caches are warmer.

### Fewer or cheaper copies in a quiet region

Eight of that scenario's ten copies answer 450 searches a second, and apply 26,000 changes. These were compared by its profile, and not built:

| The second copy | Saves, µs per write | Why not |
| --- | --- | --- |
| Does not exist | 3.5 | A stall of one node would send the region's searches across the WAN |
| Only stores | 2.2 | It needs over 3 s to sort, and stalls last 50 to 1,000 ms |
| Has no trees for the world | 1.3 | After a failover a search without an item type seeks 55,000 trees |
| Has only the ends of the world's tree by closing time, like the first | 1.8 | A deep page reads all listings |

### A catch-up

After a cut of five minutes on 18 machines, searches queued for 6 s, up to 1.6 s each. A backlog left them a ninth of the time that the writer had held the lock, and nothing for the time that it had waited for it, which a withheld processor makes long.
They now get half of both, from when they have a processor. A backlog was also applied in one step, whose changes a result's token covered from its start, so the session's next search waited for its end. A step now spans 200 ms of the log.
The other copies also relayed every search to the first that had caught up, although the region had been marked stale for minutes. For 30 s after a cut, only a token is a reason for that.

Two regions of two-core nodes, each with 18,000 listing writes and 16,000 searches a second, are cut for 24 s. One run of each build, without a violation:

| Build | Worst bystander p99 after the heal, ms | Seconds with a read p99 over 150 ms |
| --- | --- | --- |
| Before | 2,556 | 4 |
| Half of the wait and the hold; no relays for age | 1,409 | 4 |
| Also steps, and [a yield](index-partitions.md#overload) after every 2 ms of searching | Infinite: 14,664 searches were refused | 5 |
| A backlog older than 5 s takes a third of the time; no yield while searches wait; no helper on two processors | 446 | 8 |

The yields had given the searches' time to the catch-up. **What stands in the way:** in the last row searches keep their rate, but over 1% take about 400 ms, which is the longest wait for a token.
A token from the copy that is further ahead waited at the other: [token-waits.md](token-waits.md) has the confirmation and the fix.

**The steps had a quadratic cost, which those small runs hid.** Sealing a step's records copied all the unapplied ones, and the sealed segment retained the old array, which the history did not count.
Seeding `many-clients` raised the nodes' memory from 45 to 68 GiB, and to 84 on a busy machine. At the full scale, the catch-up delayed searches by 2.8 s. Now a segment is a copy, and a backlog's rest stays where it is.
On the same 18 machines, no second of the catch-up then had a read p99 over 121 ms, after one of 202 ms 2 s after the heal. The two-core case above still has 410 ms, in four seconds instead of eight.
