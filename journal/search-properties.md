# Searches by properties

## Problem

An auction house filters by level and by stats. Reaching level 55 among 5,000 staves by price took 23 pages. A value is a unique item's own, or else its type's in the catalog, which can change without any listing changing.

## Options

| Option | Result |
| --- | --- |
| Copy the catalog's values into each listing | Not built. An update would have to publish millions of listings again |
| Eight quantized values in each entry, with their ranges in the summaries | Not built. It makes every entry a quarter larger, also without properties, and a range without matches reads the whole world |
| Trees per item type, property and value | Not built. About 1 KB for a listing with five properties |
| **Trees per property and bucket of its value, for the world** | Chosen: about 80 bytes and two insertions per property |

Items with properties of their own are in separate books. So a search has two passes that fill one page. The first is an ordinary search, for the item types that the catalog selects, and reads no listing in vain.
The second runs the ordinary plans and one for each filter, and checks each candidate's properties in its stored document. The feed's format did not change.

Translations are further sections of the one name index, with their locale. An index per locale would be built by that locale's first search.

## Measurements

`BenchmarkPropertySearch`: 3M listings, a third with properties, prices that rise with the level. One run, on a loaded machine:

| Search | µs | Rows | Listings checked |
| --- | --- | --- | --- |
| Level 55 of a hot item type; of a rare one | 31; 48 | 867; 3,951 | 216; 229 |
| Level 55 of everything | 177 | 4,308 | 473 |
| Levels 50 to 60 of a category | 117 | 2,681 | 55 |
| The top 0.1% of a stat | 42 | 506 | 422 |
| A level that nothing has | 2 | 16 | 0 |
| Two ranges | 561 | 5,061 | 3,485 |

That is 3 to 20 times an unfiltered page, and 50 times with two ranges, where three plans check listings side by side. A set of item types costs a seek for each, which is most of the third row.

## Digests

A game with 480,000 unique items, six properties each and two or three ranges in most searches saturated its index nodes. Parsing candidates' documents was half of all searching, and each filter's plan ran as long as the best one.

| Option | Result |
| --- | --- |
| A column of signatures in the leaves | Not built. Every sort, split and compaction would have to move it |
| **A digest at the end of the listing's slot** | Chosen: a hash of each name with its value's bucket. A candidate costs one cache line, and only the likely matches are parsed |
| **Plans held back by the size of their trees** | Chosen. The weight is at most 16, which bounds the loss when a filter correlates with the order |
| Favoring the plan whose frontier is furthest | Not built. A range of 70 buckets starts slowly, so the world's plan would lead for long |

Both together, in one run each. `BenchmarkAffixSearch` has a cheaper document than the product. The cell's figures are from a loaded machine, on which a search without filters cost 53 µs before and 104 after.

| µs per search of a category | One range | Two | Three |
| --- | --- | --- | --- |
| The benchmark: before; after | 228; 140 | 326; 113 | 1,369; 302 |
| A real cell: before; after | 173 to 311; 154 to 406 | 402 to 1,412; 281 to 403 | 2,968 to 7,197; 639 to 743 |

It is still not one page: three ranges that 12 listings pass read the whole narrowest range. That takes an index per combination of properties, or intersections of bit sets, which have no order.

## Exact digests, and plans that count their trees

In `loot-arena` searches were still 30% of the cell. Parsing the candidates that passed their digests was a sixth of that. A digest now has the number that the index has given a property's name, instead of a hash,
so only a value in a range's first or last bucket needs its document. Numbers are reused. Properties beyond the first 262,143 that are listed at one time share one, and their filters parse.

A plan's weight depended only on its entries. But a range of 45 values has 90 trees, and the start of each is read, so for one wide range the world's single tree is cheaper although it is nine times as large.
The estimate is now the share of the entries that fills a page if the filters are independent, plus a constant for each tree.

The game's distributions on 480,000 listings, as the mean over 500 searches of each one's best time in five passes, which a busy machine hardly disturbs. Its documents are cheaper to parse than the product's. µs:

| | A category and one range | Two | Three | By closing time | Two, of an item type | Two, of everything |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 99 to 112 | 96 to 109 | 307 to 346 | 34 to 38 | 42 to 47 | 124 to 137 |
| Exact digests, and 144 per tree | 77 | 172 | 519 | 34 | 50 | 155 |
| Also digests prefetched a step ahead, and tags tested in fours | 64 | 139 | 396 | 27 | 42 | 126 |
| The same with nothing per tree | 75 | 77 | 276 | 19 | 40 | 88 |
| **16 per tree, and the eighth power of the ratio instead of the cube** | 58 | 58 | 258 | 19 | 39 | 73 |

**The wrong guess** was that a tree costs its first three nodes. That favored the world's plan, which checks seven times as many digests, and the second row made a real cell's searches 16% dearer.
Prefetching both cache lines of a digest changed nothing measurable. Three ranges still check 1,600 digests, each a cache miss: only values in the leaves would avoid that, and an entry has no free bit.
