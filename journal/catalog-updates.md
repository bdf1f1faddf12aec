# A catalog update costs what it changes

**Problem.** Eight updates of 20,000 assets gave bystanders 877 ms in `noisy-neighbor`, with 59 elections ([K53](bugs/reports-6-K53-large-catalog.md)). An update had five costs that grew with the catalog or the world.

| Cost | Now |
| --- | --- |
| Each patch copied the array of assets, and an addition both indexes | Assets and indexes are copy-on-write arrays with pages of 256. Adding one asset to 200,000 takes 16 µs instead of about 10 ms, and 20,000 take 12 ms, once per node |
| Every shard decoded every copy of a patch, also the relayed duplicates | The revision is read from the patch's end, and the result is cached by the patch's hash |
| The first shard hashed the whole catalog, and formatted each change | The node that translates the request verifies the digest, and names the revision that it used. The shard hashes only if its own differs |
| One entry copied the patch for every shard: 1.1 MB times 600 shards, and the region's first shard got it from all the others | Parts of at most 16 KiB every 20 ms, on the same routes. The last one installs the patch |
| Each checkpoint rewrote 11 MB per shard | It stores the patches. Once they are as costly to load as the catalog, it rewrites that in steps of 4,096 assets |
| A search by name waited for a suffix array, and a frequent word for a million random accesses | New names are only folded and scanned, and the suffix array is rebuilt in the background. A word with over 16,384 occurrences is scanned too |

These were measured only together. One cell with 10,000 writes/s on 8 quiet cores, one run: the same eight updates gave bystanders 57 ms against a baseline of 44, without an election, and took 18 s.
`noisy-neighbor` on 32 quiet cores, one run: 94 ms against a baseline of 46, and 4 elections in the whole scenario. Two thirds of that second's slow requests were on one node of the first region. It was not profiled.
The request came from another region, so no node there had the merge cached; the merge and the name index then compete for the few cores that a node serves with.

| Option | Result |
| --- | --- |
| A persistent trie, with whole patches | An earlier attempt. Small updates took microseconds, but a large one blocked apply for 36 to 57 ms |
| Build the revision before the entry is proposed | Not built. It needs a new stage in the sequencer, and leaves the bytes in the logs and links |
| Each part is a revision | Not built. A cut would leave a region with half of an update |
| Send the patch only to each region's first shard | Not built. One stopped cell would stop the messages to its whole region, which wait for the revision |

**What remains.** The first shard decodes, merges and compares an update in one entry: 0.2 ms for one asset and 37 ms for 20,000, on a saturated machine (`BenchmarkLongestCatalogEntry`).
Most of that is cache misses in the two hash indexes, which it fills for the partial catalog and again for the merged one. The node that translates the request does both anyway, and now keeps the result, so only followers and the leader of a forwarded request pay them. A region's first shard still gets each part once from every other shard of its region.
A node's first search by category after an update walks all assets, in about 6 ms.

## The indexes of a new revision

**Problem.** Execution traces of `noisy-neighbor` showed what an update of 20,000 assets made each of ten index nodes do at the same moment: a suffix array of all names, for 0.8 to 1.3 s, and until then a scan of the new names for every word of every search.
Searches also waited for the categories, and for a sort of all properties. The nodes' demand rose from 4 to 14 or 15 cores with each update, and a virtual machine's steal time rises with its demand ([noisy-neighbor-1](bugs/noisy-neighbor-1-bursts.md)).

**Change.** Names have bit sets of their hashed 1-, 2- and 3-grams, which are built right after the folded text, so every part has an index. A word intersects up to 12 of them, and the candidates are compared.
An asset is found in another revision by its number before its ID is looked up. Properties are merged into the previous revision's columns.

With 200,000 assets, on a loaded machine, one run each (`BenchmarkNameSearchAfterUpdate`, `BenchmarkPropertyIndex`, `BenchmarkSelectName`):

| | Before | After |
| --- | --- | --- |
| Background work after a large update | 630 ms | 250 ms |
| A rare word until that has ended | 560 to 810 µs | 35 µs |
| A rare word afterwards, with cold caches | 10 µs | 39 µs |
| The wait of the first search by name, after a complete patch; after a partial one | 71 ms; not measured | Not measured; 19 to 39 ms |
| The wait of the first search by category | 34 ms | 6 ms |
| The wait of the first search by property, with two per asset | 140 ms | 11 ms |

A rare word so costs more in the steady state, since it reads a row of 25 KB. The rows need at most 4 bytes per byte of text, as the suffix array did.

| Option | Result |
| --- | --- |
| Keep the cache of frequent words across revisions | Not built. Rare words would still scan, and the suffix array is most of the CPU time |
| Serve searches from the previous revision until the indexes are ready | Not built. A search after an acknowledged rename would miss it |

## A collection on one processor

**Problem.** Two of three later runs of `noisy-neighbor` on 32 quiet cores had 170 and 176 ms, during these updates, with 76% of the slow requests on one node.
One region at 3,000 writes/s with only this caller repeated it (178 ms, 90% on one node), and the nodes' execution traces showed the cause.

The node had [one processor](parallelism.md) when it installed the revision. Three goroutines began to build its name index and categories, and after 13 ms their allocations started a collection.
`GOMAXPROCS` cannot change during one, so the governor's decision waited for its end. The marking needed 65 ms of CPU, but shared the processor with those goroutines and took 228 ms.
Meanwhile the log's writer, the shards' turns and the sockets' poller waited 40 to 110 ms for each time slice. It takes a collection that starts in the 12 to 24 ms before the governor reacts, so most updates passed.
The first guess, work for the whole catalog in a turn or on the event loop, was wrong: installing a patch took about 30 ms.

**Change.** A node has no limit from the first part of an update until 5 s after the last, so it has all processors before that work begins.

Two regions of `noisy-neighbor` with only this caller and a tenth of the players and listings, on 8 CPUs, in alternating runs without the history's check:

| | Worst bystander p99, ms | Elections | µs per write |
| --- | --- | --- | --- |
| Before, on an otherwise idle machine | 139, 158 | 4, 4 | 347, 334 |
| After | 56, 51, 59 | 0, 0, 0 | 365, 350, 349 |
| Before, beside other benchmarks on the same disk | 83, 111, 79, 229, 102 | 6 in one run | 301 to 343 |
| After | 240, 102, 1,212, 252, 438 | 15 in one run | 318 to 387 |

In the slow seconds of the last row, writes were slow on all nodes at once and reads much less so. That suggests stalls of the shared disk, which was not confirmed.

| Option | Result |
| --- | --- |
| `RunInBackground` around the index's rebuild | Not built. It gives two processors to three such goroutines, and the searches start theirs first |
| No limit whenever the heap is near its goal | Not built. It would cover every cause, but changes the CPU cost of every lightly loaded node, which there was no time to measure |

The parsing of a first update's file, and the rebuild after an update that fits in one part, can still begin on one processor.
