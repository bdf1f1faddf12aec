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
