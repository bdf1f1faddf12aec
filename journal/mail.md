# Mail and trade invitations

**Problem.** A transfer cannot wait, be declined or carry text. Cash on delivery as a trade took four writes and needed the sender online. A trade's counterparty got no event.

## Decisions

Only the chosen options were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who decides a mail | The recipient's shard, which has the escrow. Accepting is one local write, also during a partition | The sender's, as for a trade: every login would read other regions, and accepting would take a round trip |
| Who numbers it | The sender's shard, so `send_mail` answers at once, and both ledgers have one ID | The recipient's: the write would be pending, and refused during a partition |
| What the sender's shard keeps | A copy until the end comes back: the sent list, the escrow in `get_player`, the quota, and a second record for the audit | Nothing: a frozen player's attachments could not be found |
| A read by ID | None. Each party lists its own shard's records | `get_mail` at the sender's shard, as for orders: it would show a mail as open to the recipient who has just accepted it, against G6 |
| When it expires | A duration from its arrival, in the recipient's cell | A date from the sender's cell, which compares two regions' clocks, and lets a mail expire in a partition's queue |
| A full mailbox | Returns only mail of player tokens | One limit for all: anyone could block a player's rewards by filling it |
| A player's index of mail and invitations | A map by account | Three more vectors in the extension, which every seller and bidder has |
| How a counterparty learns of a trade | Two notices in the trade's channel, and a record between them | Asking every shard at each read. Expiring the record by its own timer: the trade's shard alone decides the end |

IDs have no bit left for another kind, so mail takes them from the sequence of trades. The audit and the repair expect an archived record for each such ID that is not open, so a mail's gets that of an unused ID at once.
