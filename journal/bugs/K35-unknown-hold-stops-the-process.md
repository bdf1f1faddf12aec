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

**Cost.** Before version 3 the leader decodes each arriving message once more.

**Open.** In those versions a cell on old disks that serves new requests first assigns the lost ID again. The settlement then meets another request's hold, or still stops the process.
That is by reading, and is the part of [K2](K2-cell-on-old-disks.md) that only version 3 closes (`TestShardWithoutMessagesOnOldDisksRefusesWritesBeforeVersion3`, an expected failure).

**Test.** `TestShardOnOldDisksHaltsAtASettlementOfALostHold`.
