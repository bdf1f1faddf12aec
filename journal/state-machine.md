# The economy's state machine

## One path for local and remote work

A buy on the seller's own shard could skip the hold and the messages. It does not: a message to the own shard is encoded,
queued and applied before the command returns. That costs an encoding and a decoding, and leaves one implementation of each
rule. The scenario tests run in all three placements to keep it so.

## Checkpoints without a pause

A checkpoint is the state at its beginning, while entries keep applying. A row that is about to change is encoded first if
the running checkpoint still needs it. The difficulty was deletion: a unique item can leave a shard and return between two
checkpoints, and its deletion must precede its new value. Tombstones in the index would have burdened every lookup. Instead, deletions go
into the *next* checkpoint's batch as they happen, and rows are added only once that batch is running. A row that was never stored, such
as most holds, needs no deletion.

A missing call of `edit` before a change is the defect that this design invites. The test harness therefore runs a second replica that
checkpoints and restarts at random, and compares hashes. It caught all five omitted edits, dirty marks and deletions that we planted.
Of three other planted defects, two survived until we added tests (the window of listing events, and a credit that overtakes its
catalog). The third, a bucket that sells again after it has said `sold_out`, has no test; it would not oversell.

## The online conservation check could not fail

The first `held` total was computed as minted − sunk + received − sent, and the alert compared it with that same sum. It is now counted
where balances, items and escrow change, and recomputed from the records on every load.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| Is a stale lease a rejection? | No: an error that leaves the key unused | Both zone servers derive the same key from one game event. A recorded rejection would make the new holder lose that grant. |
| When is a world-wide setting `ok`? | When all reachable shards have applied it | Otherwise a buy sent right after `create_drop` could get a final `drop_not_found`. It costs operators one round trip. |
| How are claimable stacks stored? | One 128-bit sum per asset | A list of deliveries grows without bound for a hot player at the limit, and a 64-bit sum can overflow. |
| Where do closed listings go? | To the store, with the next checkpoint | Each kind of object has its own ID sequence, so memory alone can answer `listing_closed`. |
| How many requests may wait on one target? | 24,576 per region | 40,000 requests/s over 250 ms need 10,000. The figure is derived, not tuned. |
