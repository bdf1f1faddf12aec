# K35: a settlement for an unknown hold ended every replica's process

**Found by** a model reading the journal. Apply panics at a message that it cannot apply, because skipping it would lose value. The entry is committed, so that ends
each node of the cell at each start.

| Trigger | Within the fault model? |
| --- | --- |
| A malformed message | No. Only a node of the world sends one, over mutual TLS, from a checksummed store. It takes altered software |
| A message or operation of a later binary | No. It needs a cluster version that every node has promised to support, and an older binary refuses that world |
| A settlement for an unknown hold | It takes the loss of committed entries, which one bad disk per cell cannot cause. But a whole cell on old disks is promised a halt of its shards, which `status` reports |

**Symptom.** A simulator script put a cell's disks back to before a bid whose settlement had not arrived. In version 3 the shard halted. In version 1, and in version 2 behind
gateways, the settlement was logged and apply panicked.

**Cause.** From version 3 a shard takes no message from a source whose receipt it has not checked. Version 1 has no receipts, and in version 2 some cells cannot be asked.

**Fix.** Before version 3 the leader drops a segment that settles a hold ID which the shard has never assigned. Once a ReadIndex round has shown that it still leads, it halts
the shard as for a receipt. Any unknown hold would not do as evidence: it can also come from a source that has lost entries.

**A source on old disks.** A model testing the fix on real processes found that in version 1 a cell on old disks crashed a healthy one at every start, with no request of a client.
It closed auctions whose leading bid had since been refunded, so a settlement named a hold that its destination had released. The leader now also drops a segment in which a
settlement above the channel's high-water mark has neither a hold nor an open broadcast. It halts nothing, since either end can be at fault. A hold lasts until its last
settlement, so a healthy world has no such segment, whatever the replica's lag. With the source's latest disks the channel continues.

**Cost.** Before version 3 the leader decodes each arriving message once more. Market messages from a source on old disks stall behind a dropped segment.

**What that fix left.** In version 1 that source does not halt, because the acknowledgement is of a sequence number that it has assigned again. And before version 3 a cell on old disks that serves new
requests first assigns a lost hold ID again. The settlement then meets another request's hold: in the test it releases a leading bid. By reading, that auction's close then
stops the process if it is on the same shard, and stalls its channel otherwise. Comparing the player would only narrow this: the frozen settlement has no target or key, so it cannot be
told from that of the same player's new request to the same shard. Both are the part of [K2](K2-cell-on-old-disks.md) that only version 3 closes.

**Ended** in cluster version 4's release: [an older world no longer serves](../cluster-version.md#versions-1-and-2-no-longer-serve). Receipts always come first, so the fix above was deleted.

**Tests.** `TestShardOnOldDisksHaltsAtASettlementOfALostHold`, `TestSettlementFromOldDisksDoesNotCrashItsDestination` and `TestSettlementOfLostHoldLeavesOtherHolds`.
