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
Parallel parsing was not built: keys depend only on the player, so several processes can import parts of the population.
40M players were not run.
