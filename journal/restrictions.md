# Restrictions on value in escrow

**Problem.** Freezes and `soulbound` were checked on the player's shard, when value entered escrow. A player who confirmed a trade of 1,000 gold
and was then frozen still paid it, `get_player` did not show it, and an item that became soulbound after it was listed still sold.
[economy.md](../docs/economy.md#freezes-and-soulbound-assets) has today's rules.

## How a freeze reaches escrow

| Option | Cost | Verdict |
| --- | --- | --- |
| Ask the owner's shard at each settlement | A round trip for every auction close and trade, and a new pending state | No: settlement would depend on another region |
| Tell only the shards that have the player's escrow | One message per holding | No: a shard does not know where its players' version 1 trade offers are |
| Cancel all escrow at the freeze | One request per holding | No: a short freeze would destroy a seller's listings for good |
| Broadcast, like a switch | Two messages per shard for each freeze, and one record per frozen player on every shard | Chosen |

The broadcast travels in the channel of the player's own requests, so a shard that acknowledges it has decided those. Only escrow
that is already there needs a check. `Move` cannot fail, so the check is beside it, in `holdings/restrictions.go`. These options were compared by reasoning, not measured.

A restricted auction is cancelled at its close and refunds everyone. Postponing it would lock an innocent bidder's funds for as long as a ban lasts.

Two paths pass a freeze on purpose:

- **A transfer in transit.** Its `ok` promises delivery, and the recipient can be frozen instead.
- **A drop's waiter.** The first version refunded a frozen waiter. But other buyers get `sold_out` because that waiter claims a copy,
  which would then never sell. Serving the waiter pays no other player, and the copy stays in the frozen inventory.

## Escrow that counts

A bid or offer that the inventory covers travels whole, as before, so the hot path sends the same messages. Otherwise only the difference
travels, and the deciding shard adds what it holds. Always sending the difference was rejected: two pipelined, fully funded offers would fail with `escrow_changed`.

The party's shard keeps a view of each offer, for this and for `get_player`. A committed trade must remove that view even if the other
side offered nothing, so it sends a credit without amounts. From version 4 that leaves a `traded` entry, as a sale whose fee equals its price leaves a `sold` one: both were recorded only as moves of value, so neither had any.

## Receipts

| Option | Verdict |
| --- | --- |
| Let mints pass a freeze | Leaves the switch and the balance limit |
| A new refusal code | Clients would retry until their timeout, and programs that test for `player_frozen` would break |
| The same code with the outcome `error`, which keeps the key | Chosen, for keys that are no UUIDv7. Loot under a UUIDv7 stays rejected for good, so that a switched-off exploit does not pay later |

## Tests

`TestEveryPathObeysEveryRestriction` imposes each restriction before each step of each path, in three placements, and checks the code, who owns
the value afterwards, and that `get_player` shows all of it. `TestEveryOperationIsInAPathOrMovesNoValue` fails for an operation that no path has.

The history checker cannot see when a transfer arrives. For transfers between shards that a binding may have met, it accepts a final inventory if some subset
of returns explains it, and the audit checks conservation. A freeze is in force before it gets its version, so answers that overlap it say nothing about it.
