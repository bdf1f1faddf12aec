# U65: incoming transfers filled nearly full disks

- **Found by** a model reading the journal. Reproduced with a cell on three small file systems: with 59 MiB free, its nodes exited together within 240,000 transfers from another region.
- **Cause.** A cell without space refused writes, but applied all messages, so that no value would stay in transit.
- **Fix.** Its leaders now leave other cells' transfer and backlog lanes unacknowledged. The senders keep them, as in a partition. After 600,000 transfers the disks still had 59 MiB, and the transfers arrived within seconds of freeing space.
- **Test.** `TestFullDiskLeavesTransfersOfOtherCellsWithTheirSenders`.
- **Cost.** Transfers, mail and moves to such a cell wait, and a sender's outbox can fill.
- **Limit.** A lower `ledger_bytes_per_shard` still frees only [whole segments](size-limit-empties-ledger.md).

## Requests of other cells

The market lane cannot pause: players wait for its answers, and it brings the settings that free space. So bids, purchases, orders and receipts of other cells still used the reserve.

- **Fix.** From version 5, a shard that lacks space says so in each acknowledgement, and sends one on each channel that it knows when that changes. The sender's leader logs such shards in its entries, as it does stalled ones,
  and `CheckDeciderLoad`, which every player's request passes, refuses with `overloaded` before any debit. The sender probes such a shard each second, so a new leader with space is noticed. Operators' writes pass, as in the cell itself.
- **Rejected without a build.** A refusal by the receiver. The key is pending by then and its source records any answer as final, so a receipt's permanent key would end with a temporary condition. It would also need a log entry for each request.
- **Tests.** `TestOtherRegionRefusesBidsToACellWithNearlyFullDisks`, `TestRedemptionIsRefusedWhileItsOwnerLacksDiskSpace`.
- **Cost.** A bit in an acknowledgement, and 2 to 4 bytes in an entry for each such shard. One round trip of requests passes on a channel that the receiver's leader has not seen, and after each change of the sender's leader.
  Settlements, fills of resting orders and trade invitations still arrive. A refused bid is still reported to its auction, which takes log space but no record.
