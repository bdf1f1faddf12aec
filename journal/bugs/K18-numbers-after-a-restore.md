# K18: numbers could be issued twice after a restore

**Found by** a model reading the journal, and reproduced in the state machine's test world: cells that start behind the backup, or at one fixed time, issued the same serial after each restore.

**Cause.** A restored shard's range of numbers came from one clock, and never from before the backup's time. Nothing held the ledger to its 256,000 positions per second.

**Fix.** From cluster version 3:

- The range starts at the later of the cell's time and that of the machine that ran `restore`, so one clock that is behind is ignored.
- The shard stores how far that was ahead of the other clock. If its own backup is restored while its numbers are still in the future, the same lead is added.
- The range then grows with the shard's running time, not with the date, so a step neither stops it nor inflates it by more than 5 minutes.
- The leader delays its next entry while the ledger is past its range. It measures that delay on the monotonic clock: waiting for a cell time would stall a shard whose time is ahead of its cell's.

**Limits.** Time cannot be removed. Two restores of one read-only backup, with the earlier world gone, differ only in the time and in random numbers, and 45 bits are too few for those.
A repeat needs both clocks to be behind. Or it needs one to be ahead by *d*, and a second restore *d* later, to within the part of the range that the first world used: 31 s per million IDs.
One entry can [overshoot the ledger's range](U16-numbers-after-a-second-restore.md) before the delay takes effect.

**Cost.** One optional field in a shard's header. Just after a restore, a burst of over 256,000 ledger entries per second makes writes wait.

**Tests.** `TestRestoreUnderWrongClockIssuesNoSerialTwice` and `TestRestoredShardIssuesIDsAfterItsClockIsSetBack` in `internal/economy`; `TestLeaderOfARestoredShardWaitsForItsLedgerRange` in `internal/engine/sequencer`.
`TestRestoreUnderTwoWrongClocksIssuesNoSerialTwice` is an expected failure: the cells and the operator's machine start at one fixed time at both restores.
