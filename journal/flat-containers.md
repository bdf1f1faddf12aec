# Flat containers

**Problem.** Live state must be pointer-free, and no growth may pause apply. A hash table that doubles rehashes millions of
slots at once, and a slice that doubles copies them.

**Choice.** Everything grows by bounded chunks: slabs of 512 and then 8,192 elements, a hash table of segments of up to 4,096 slots
(extendible hashing; [apply-performance.md](apply-performance.md#second-round) says why these sizes),
and sorted blocks of at most 64 entries for inventories, with a directory of blocks above that. `flat.Map` has a random seed and
no iterator, so its order cannot leak into a result.

All figures are from a 32-core machine shared with other jobs.

## `flat.Map` against the built-in map

`go test -bench MapGet ./internal/economy/flat`, dependent lookups, three runs:

| Keys | `flat.Map` | Built-in |
| --- | --- | --- |
| 1,000 | 24 to 26 ns | 30 to 37 ns |
| 170,000 | 128 to 149 ns | 144 to 222 ns |
| 1,300,000 | 244 to 271 ns | 277 to 361 ns |

Wrong guess: we expected one cache miss against two or three, so a factor of two. The gain is 10 to 20%, and one run with 4M
keys showed none (318 against 303 ns). One miss to memory, with its page walk, dominates both. The built-in map also grows
incrementally, and would have been good enough.

## Inventories

An insertion plus a deletion takes 157 ns with 20 entries and 590 ns with 50,000 (`-bench Pool`).

## Huge pages: not adopted

If page walks dominate, huge pages should help. With transparent huge pages in `madvise` mode we allocated 8 GiB at start,
advised it and freed it, so that the heap grew into that range. `BenchmarkApply` of `internal/economy`, alternating, three runs:

| | Small pages | Huge pages |
| --- | --- | --- |
| Zipf transfer | 2.79, 2.86, 3.02 µs | 3.20, 2.50, 2.45 µs |
| Uniform transfer | 4.98, 5.13, 5.31 µs | 5.06, 4.77, 4.88 µs |
| Longest entry | 5 to 22 ms | 12 to 80 ms |

The gain is about 10% at best, and the stalls were longer, though the machine was too loaded to attribute them with certainty.
They were adopted later; see [tails.md](tails.md).
