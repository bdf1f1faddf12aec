# Resumable import

## Problem

An import of 40M players will be interrupted, repeated, and run again with a corrected file. None of that may mint twice.

## Options for the idempotency key

| Option | Result |
| --- | --- |
| UUIDv7 with times kept in a progress file | Not built. It uses the fast in-memory key path, but losing the file mints everything again |
| Opaque key from the line number | Not built. Inserting one row shifts all later keys and mints twice |
| Opaque key from the import's name and the mint's number within the player | Chosen. No local state, and it never expires. A changed inventory gets `key_conflict` instead of a second mint |

The chosen key needs each player's rows to be adjacent, which a first pass checks by sorting 8 bytes per player. Rows are
sorted and merged within a player, so reordering them does not change the request.

## Speed

1M players of 20 rows (664 MB) into a 15-node `dev` world with TLS, on a shared 32-core machine at a load average of 36:
14.5 s to check and 35 s to mint, or 29,000 players/s. The importer used one core throughout, and the nodes 389 CPU-seconds
in all. The guess had been that opaque keys would be the limit; it was the single parsing goroutine.

Not allocating a protobuf message per row, parsing each player ID once and comparing asset IDs first took both passes from
25 to 27 µs per player down to 20 to 23 µs (`BenchmarkImport`, three runs each). A third of the rest is `encoding/csv`.

## Parallel parsing

| Option | Result |
| --- | --- |
| Several processes on parts of the population | The first answer. It works, because keys depend only on the player, but it leaves the split to the user |
| Workers that seek to byte offsets | Not built. A worker cannot know its line number, or whether it starts within quotes or in UTF-16 |
| One reader that cuts 256 KiB chunks at row ends, and a goroutine for each chunk | Chosen. The reader only counts quotes and line ends |

A chunk's goroutine parses its rows and builds the requests of all players but its first and last, which may continue in a
neighbor. Chunks are joined in file order, so keys, resume lines and the first error are those of a sequential read.
`BenchmarkImport` went from 19 µs per player to 2.0 µs with 32 cores, and takes 21 µs on one.

Players of 20 rows into a fresh 15-node `dev` world, all on one shared 32-core machine:

| Importer | Players | `--window` | Load average | Check, s | Mint, s |
| --- | --- | --- | --- | --- | --- |
| Sequential, three runs alternating with the next row | 500,000 | 8,192 | 87 to 119 | 4.8, 5.0, 5.0 | 11.0, 10.0, 10.0 |
| Parallel | 500,000 | 8,192 | 79 to 105 | 0.6, 0.6, 0.8 | 3.5, 2.9, 4.2 |
| Parallel | 2M | 8,192 | 229 | 2.1 | 15.6 |
| Parallel | 2M | 65,536 | 163 | 1.7 | 9.9 |
| Parallel | 6M | 65,536 | 775 | 28 | 71 |

The limit is now the nodes, which spend about 60 µs per player over three replicas in a world of one cell (117,000
players/s with either of two windows) and 85 to 100 µs in one of five, and in the latter also the window. Its default stays
small, because an import may share the world with live traffic. 40M players were not run; the 2M runs extrapolate to 4 to 6 minutes.
