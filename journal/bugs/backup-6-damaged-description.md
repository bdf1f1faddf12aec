# backup-6: a backup with a damaged manifest or topology restored without an error

**Found by** a model testing backups (`backup-6-damaged-description-restores.py`).

**Symptom.** With one flipped bit in a region's name the restored world refused every player. With a truncated manifest it had 1,046 of 2,000 ledger entries.

**Cause.** No checksum covered `manifest.toml` and `world.toml`, and `restore` compared neither with the records.

**Fix.** The manifest's first line is a comment with the checksums of both files. A key would have made the released binaries refuse the backup, and so broken a rollback.
Backups by those binaries have no such line, so every read also compares the topology's regions with each shard's header, and the pages of a backup with a base
with the size, and until the first pruning the checksum, in the ledger's header. In such a backup, damage to an address or to `applied_index` is still not detected.

**Cost.** A backup's `world.toml` cannot be edited; `--machines` changes the addresses.

**Tests.** `TestEveryDamagedByteOfTheDescriptionIsRefused` and `TestDamagedDescriptionWithoutChecksumsIsRefused` in `internal/operator/backup`.
