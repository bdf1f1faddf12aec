# backup-7: the audit passed a forked channel and a halted shard

**Found by** a model testing backups (`backup-7-audit-passes-forked-channel.py`).

**Symptom.** A cell on old disks sent a second transfer of the same amount under the same sequence number. It was never credited and the shard halted, but `audit` and `restore --verify-only` passed.

**Cause.** The audit compared the sequence numbers of a channel's ends but not their checksums, and never read whether a shard had halted.

**Fix.** Both are violations. The checksums also show the fork while a cut still delays the halt. `backup` still copies such a world, because its other shards have data that exists nowhere else.

**Cost.** The audit keeps 8 more bytes for each unacknowledged message.

**Test.** `TestForkedChannelAndHaltedShardAreViolations` in `internal/operator/audit`.
