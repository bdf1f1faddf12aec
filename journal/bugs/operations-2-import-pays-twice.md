# operations-2: a repeated import duplicated unique items

**Found by** a model testing the operator's tools (`import_changed_rows_pays_twice.py`).

**Symptom.** A player with 250 imported items got 50 more rows. The second import printed `key_conflict`, and the player had 294 items, 44 of them second copies.

**Cause.** A player's mints were sent together. Mint 0 conflicted, while mint 1 had a new key and rows that had shifted out of mint 0.

**Fix.** A player's requests run in sequence and stop at the first failure. That alone left three changes of a file without `key_conflict`: rows after a mint of
exactly 256 amounts, a row that starts a new mint by its count of unique items, and the removal of a whole last mint. So a last mint that another could follow is
followed by a `create_player` under the next key, which has no effect and consumes that key. A digest of the rows in the first mint was rejected, because it would
make every import that an earlier binary began conflict.

**Cost.** One more request and permanent key for each player whose last mint has a unique item or 256 amounts. Not timed. An import by an earlier binary has no such
key until it is repeated, so rows that only extend it are paid once instead of conflicting.

**Test.** `TestChangedRowsConflictAndMintNothing` in `internal/operator/importer`.
