# U65: incoming transfers filled nearly full disks

- **Found by** a model reading the journal. Reproduced with a cell on three small file systems: with 59 MiB free, its nodes exited together within 240,000 transfers from another region.
- **Cause.** A cell without space refused writes, but applied all messages, so that no value would stay in transit.
- **Fix.** Its leaders now leave other cells' transfer and backlog lanes unacknowledged. The senders keep them, as in a partition. After 600,000 transfers the disks still had 59 MiB, and the transfers arrived within seconds of freeing space.
- **Test.** `TestFullDiskLeavesTransfersOfOtherCellsWithTheirSenders`.
- **Cost.** Transfers, mail and moves to such a cell wait, and a sender's outbox can fill.
- **Limit.** The market lane continues, because players wait for its answers and it brings the settings that free space. Remote bids and purchases of what is already listed can so still use the reserve.
  A lower `ledger_bytes_per_shard` still frees only [whole segments](size-limit-empties-ledger.md).
  `TestCellWithNearlyFullDisksAppliesNoBidOfAnotherRegion` is the expected failure.
