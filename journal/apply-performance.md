# The cost of apply

## Problem

The estimate for applying one side of a transfer was 0.4 µs. The first version took about three times that with
skewed accounts and six times with uniform ones, in a cell of a million players with 20 stacks each.

## Measurement

`go test ./internal/economy -run '^$' -bench Apply -benchtime 400000x -count 3` times one replica of six shards: the
command, its messages, its ledger entries and its idempotency key. These runs shared a 32-core machine with other
work (load average 20 to 60), so only neighbouring columns, which ran together, are comparable. The whole node on an
idle machine is in [write-path.md](write-path.md).

| µs per operation, range of 3 runs | First version | With prefetch | With prefetch, again | Slices for chunks, one-byte varint path |
| --- | --- | --- | --- | --- |
| Transfer, Zipf 1.1 | 2.76 to 3.28 | 2.33 to 2.44 | 1.65 to 2.76 | 2.42 to 2.53 |
| Transfer, uniform | 5.17 to 5.31 | 3.54 to 3.78 | 3.42 to 3.68 | 3.04 to 3.26 |
| Buy that closes a listing | 16.4 to 17.2 | 13.7 to 15.0 | 12.5 to 14.9 | 12.0 to 13.3 |

## What we tried

**Prefetch.** Nearly half of the profile was three dependent loads: index slot, player row, stack block. Go has no
prefetch instruction, but the processor overlaps ordinary loads that are independent. So an entry is decoded first, and
each level is loaded for 64 steps in one short loop. It gained 17% with skewed accounts and 30% with uniform ones.

**Slices instead of pointers to arrays.** After that, the line that only computes a row's address was still expensive.
The nil check of a pointer to an array loads the array's first byte, which is another cache line and page. Slices gained about
8% with uniform accounts, and nothing measurable with skewed ones.

**Fewer instructions.** With 2,000 players, where everything is cached, the profile was flat: no function had more than 6% of it.
Reusing the prefetched row, an inlined hash for integer keys, a mark in the row that skips the dirty set, and a
varint decoder without a loop together took a transfer from 1.51–1.54 µs to 1.23–1.34 µs. They were not timed separately.

**Huge pages, first attempt.** Advising one large allocation at the start of the benchmark gave only 196 MB of huge pages,
because the runtime maps new memory for later growth, so the result said nothing. `write-path.md` has the version that works.

Not tried: keeping currency balances in the player's row, which would remove the third load (about 4% of a node's CPU
in `transfer-peak`), and a cheaper close of a listing, which touches eight structures and is why a buy costs five transfers.

## Size

`-bench 'PlayerSize|Load' -benchtime 1x`: a player with 20 stacks took 488 bytes of memory before its row was padded from
120 to 128 bytes, and takes 103 bytes in a checkpoint. Loading took 2.1 to 2.5 µs per player on one busy core.

Tables grow by fixed chunks, an entry fires at most 256 timers, and a checkpoint step encodes at most 512 rows. While a shard grew to a
million players, the slowest entry of 256 mints with 20 stacks each took 5 to 9 ms, against a mean of about 2 ms. A request for a
listing whose timer is still queued closes it first, so the bound on timers changes no result.
