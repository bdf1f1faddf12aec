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
