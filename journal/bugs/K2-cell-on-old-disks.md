# K2: a cell on old disks served, and other regions credited its forked value

**Found by.** A model reading the journal and the list of faults.

**How it showed.** In simulator scripts that put all disks of a cell back:

| Schedule | Result |
| --- | --- |
| Nothing else | The shard executed 30 to 39 writes before an answer halted it |
| Behind a cut, five transfers, heal | The other region credited all five. They took the backlog lane, whose checksum had no fork |
| The forked shard pays an idle shard of its cell, which pays another region | Credited |
| The lost transfer's region is unreachable, and the gold goes to a third | Never found |
| The lost write sent no message, or sent it to a cell behind a gateway | Never found |

**Cause.** Only a message left evidence, only the gateway's cell of a large region was asked for it, and neither service nor messages waited for the answers.

**Fix.** After a start of its cell a shard waits for the reachable cells' receipts. It exchanges no message with a region that has not been checked. From version 3 it
sends marks to a witness in every region, and its requests reach every cell through gateways and detours. [../lost-entries.md](../lost-entries.md) has the options.
The log of version 1 can record no halt, so there a leader stops by itself at the first acknowledgement of messages that it lacks, once a ReadIndex round has shown that it still leads.

**Cost.** A start of a whole cell serves one round trip later, or up to 2 s later while a cell is silent. A node that started during a cut sends across it one round trip after the heal.
A shard of a cell with writes sends up to one more message a second to each region. Version 3 has a new entry part, message kind and two records. An `override` on a disk that
lacks over a second of writes halts the shards even if those writes were local.

**Tests.** `lost_entries_test.go` of the simulator. `TestShardOnOldDisksHaltsBeforeItServes`, `TestIsolatedShardOnOldDisksIsCreditedNothing`, `TestForkedValueDoesNotLeaveThroughIdleShard`,
`TestThirdRegionDoesNotCreditSpentValue`, `TestShardWithoutMessagesOnOldDisksHalts`, `TestEveryCellOfLargeRegionIsAsked`,
`TestShardOfVersion1OnOldDisksStopsAtItsFirstAcknowledgement` and `TestLatestDisksServeAgainAfterStartOnOldDisks` failed without the fix.

**Open.** An isolated cell answers its own players from the old state until the heal, and a loss that no reachable cell has heard of is not found. The design journal shows that
neither can be decided (`TestIsolatedShardOnOldDisksRefusesWrites`, an expected failure). The frozen rules of versions 1 and 2 have no message that could be a mark, and version 1 has
no checksums, so there the first transfer is still lost, and a shard that passes its old sequence numbers behind a cut is not found (`TestShardWithoutMessagesOnOldDisksRefusesWritesBeforeVersion3`, an expected failure).
