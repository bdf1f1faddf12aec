# backup-9, K44: a draw's seed was readable, and public after a restore

**Found by** a model testing backups (`backup-9-draw-reopens-with-public-seed.py`), and a model reading the journal (K44).

**Symptom.** A restored draw took entries under the seed that the previous world had published, and the predicted account won. Any node, backup or `read_only` export had the seed of an open draw.

**Cause.** The seed was part of the definition, which every shard stores and many messages carry, and a restore changed nothing of a draw.

**Fix**, from version 3. The definition has only the hash. The creator keeps the seed in a record of its own, which `ExportShard` sends as zeros to every token, and sends it to the shards once all
have closed their entries. A restored creator replaces that record from random bytes that its leader puts into the first entry, so two restores of one backup differ too.
A draw whose seed had been sent keeps it, and gets the same winners. Draws that are open at the finalization are converted, with their seed and hash, unless [version 2 restored them](draw-keeps-published-seed-after-older-restore.md).

Zeroing the seed's bytes wherever they occur was rejected on paper: it changes queued messages, whose checksums a restored world compares, so it cannot serve backups.

**K44** was fixed in cluster version 4 by [entropy at the close](../drop-controls.md), whose costs version 3 had declined. Until then the replicas of the creating shard have the seed on disk. The draw promises a hash from the start, winners that follow from that seed and the entries alone, and survival of any
restart, so the seed must be stored from the start where the cell can read it without help. A key on the same nodes adds nothing. Randomness that is added at the close would
close the gap, but it changes the published ticket, which breaks every verifier, and lets whoever supplies it choose the winners. Whoever reads a node can also sign an operator token.

A second attempt stored zeros for the seed, as an export has. The restarted shard then had another state, and so could not have drawn under the published hash. Two more designs were rejected on paper:

- Encryption under the token key protects a copied data directory, but not a node, which has that key. Retiring the key would lose the seed.
- Shares in other regions need keys that each cell keeps from the others, because messages pass through the creator's log. The draw would wait for regions that take no part, and a world of one cell gains nothing.

Whatever set of machines can finish a draw after a restart can also compute its tickets, so a world of one cell has no fix. A draw from version 2 keeps a seed that earlier exports and backups have.

**Cost.** One more round trip between regions at the close. A shard hashes all its entries in one step then, instead of one with each entry. Two message kinds, a record type and a part of an entry.
A restore changes the `seed_hash` of an open draw.

**Tests.** `TestRestoredDrawGetsNewSeedAndSerials`, `TestRestoredDrawWithClosedEntriesKeepsItsWinners`, `TestExportLacksSeedOfOpenDraw`, `TestOnlyCreatorStoresSecretOfOpenDraw` and `TestStateAtTheCloseDoesNotDetermineTickets`.
