# One lookup for the keys of all of a player's IDs

## Problem

Version 4 sent a moved player's write to each earlier ID in turn, as a probe. Each ID applied the key's rules to its own records, and the node combined the answers.
Testers found five paths that answered before the probe (an expired key, a quota, an early rejection, the trail, `get_request_status`). The probe took 2n - 1 round trips for n IDs, and needed a log entry at each.

## Options

| Option | Result |
| --- | --- |
| Add the probe to each missing path | Rejected. The rules for a player's and a service's write under one key already needed two special cases, and an answer does not say which record gave it |
| Send the records along with the inventory | Not possible. A record's ID is a hash of player and key, the text is not stored, and the store has no index by player |
| Keep all of a player's keys under the first ID | Rejected. A key's record must be in the entry of its effect |
| Probe all IDs at once | Rejected. It fixes the time only |
| Read the records, and let the current shard decide | Chosen |

## Design

The current ID's shard refuses a key that may precede the move, before any other rule. The node reads that ID's report, which lists the earlier IDs, and then all of theirs at once.
A report has the key's two records, not an answer. The node merges them and repeats the command with the result, which the log keeps. `checkKey` and `get_request_status` see an inherited record in the place of their own, so there is one set of rules.

- A closed ID records only `player_moved` and `player_erased`, which the merge ignores. So a report cannot become outdated.
- The inheritance has the number of predecessors. Without it, a node that paused after a lookup of an unused ID could execute a key again after the player's arrival.
- A record of the current ID answers its own retry without a lookup, so a partition does not hide it. A rejection without a version is from before the arrival, and does not.
- The read is an unknown field of a `ReadRequest` without a query. The API's schema does not change, and validation keeps clients from sending it.
- The same report has the ledger entry of a `compensate` and the sale of a `reverse_drop_sale`. Sending those rows with the move would not have served players who had moved already.

## The interval before the reservation

A move was `pending` half a round trip before the new ID's shard knew of it. A mint that was retried there created another player, in 5 of 5 attempts.

| Option | Result |
| --- | --- |
| Document that the new ID is usable only after `ok` | Rejected: it weakens the promise |
| Hold `pending` back for a while | Rejected: a partition outlasts any wait |
| Reserve first, with a timeout | Rejected: the same, and without a timeout a lost node blocks the ID forever |
| Announce first | Chosen. An announcement reserves nothing. A write to the unused ID asks the announcer whether it is moving there |

A write that is sent before the move has answered is concurrent with it, and may win. No design can prevent that.

## Moves that are pending at the upgrade

A move of version 4 has no announcement, and a cut can keep it pending after the finalization. The new ID's shard cannot learn of it through the cut. It can only refuse, or be told by someone who reaches both sides.

| Option | Result |
| --- | --- |
| The old shard announces at its upgrade | Rejected: the announcement waits behind the same cut |
| Create no player until every other shard has sent a message of version 5 | Rejected: a cut at that moment stops all new players until the heal, and it takes shards² messages |
| Refuse moves from the promise on, and raise the version once none is pending | Rejected: an interrupted run stops all moves, and a move that a leader has already admitted needs a second check anyway |
| `upgrade finalize` only waits for the pending moves | Rejected: the ID is unprotected for the whole cut, although the command reaches both sides |
| `upgrade finalize` announces them | Chosen. It succeeds only if it reaches every node, and it refuses nothing but the IDs of those moves |

Until the command has succeeded, a shard may still apply version 4, so that version's rule holds: use the new ID only after `ok`.

## Numbers

Simulated time of a write with an opaque key, with the earlier IDs in another region:

| Earlier IDs | Version 4 | Version 5 |
| --- | --- | --- |
| 2 | | 213 ms |
| 5 | `unavailable`; 1,838 ms now that each step has its own routing timeout | |
| 16 | The client's attempt times out | |
| 21 | | 329 ms, the slowest of 21 round trips |

`TestMovesChangeNoAnswerUnderAKey` compares every answer and status with those of a player who stays. It passed 4,000 seeds once, and runs 300.
Its one failure was the test's: an idle shard of the test world had not expired a key.

## Cost

- A move takes one more round trip and commit before it is `pending`. An announcement whose move never starts leaves a row of a few bytes.
- Each write checks whether its player has an account row or an announcement, which is two length checks on a shard without any. That was not measured.
- `get_receipt` and `receipt_redeemed` take one more read, and one for each move.
