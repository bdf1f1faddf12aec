# Receipts, debts and external references

**Problem.** An idempotency key is scoped to one player, so in a trial one store receipt paid two players. A chargeback of spent gems was rejected, because a balance cannot be negative. No ID joined the two sides of a transfer in an export.

## Decisions

Only the chosen options were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who decides a receipt | One shard, by a hash over the initial regions, which adding a region does not change | The player's shard, which cannot see another region's claim. A region that the caller names: a second caller could name another |
| Where the owner keeps it | In memory, in a row of 72 bytes | As a permanent idempotency key on disk: the leader looks up evidence only for commands, and a redemption arrives as a message. Sending the command to the owner instead loses the player's key, freeze and version |
| What the owner records | The player and the grant, so a reversal needs only the ID | Only the player: a product's contents change, and the ledger is pruned after days |
| When serials are assigned | When the request is reserved, so the owner knows them and the mint has no check that can fail. A rejection wastes them | At the mint, with a third message to the owner |
| A reversal that finds too little | It always succeeds, and forgives the rest or makes it a debt | A policy that rejects it: the player's shard would have to undo the owner's decision, so the receipt would have two deciders |
| What repays a debt | Every credit, inside `Move`, so no path can miss it and a debtor has none of the asset | Only mints and transfers: value parked in a bid would come back spendable. A negative balance: every reader of a stack assumes a positive one |
| Where a debt is stored | A table of its own, and one flag in the padding of the player's row | The player's extension, which 8 more bytes would enlarge for every seller |
| How a reference reaches the other side | In credits and requests. A settlement takes it from its hold | In settlements too: an outbid player's refund would carry the new bidder's reference, and a waitlist would lose it |
| The reference in a page | A spare bit of the kind's byte, and the page's dictionary. An entry without one keeps its bytes | A second flags byte for every entry |

A request can uncover an expiry that has nothing to do with it: a due listing, trade or resting order. Those three places clear the reference.

A player token cannot set a reference. The counterparty's entry names no caller, so a player could otherwise plant a studio's order number in another player's ledger.
