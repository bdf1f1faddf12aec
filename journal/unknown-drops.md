# Requests on a drop that a shard does not have yet

## The problem

The [promise check](promise-check.md) saw bids on a drop's auction get a final `listing_not_found`. The shard that creates a drop
assigns all its IDs and broadcasts the definition, and `create_drop` waits only for the reachable regions. `get_drop` and search show the IDs
earlier still. So a client can have an ID that some shard has not heard of. The history checker and the promise check both excused the answer.

Our first guess was one race, at the auction's shard. Deterministic tests found these:

| Request | Shard without the drop | False answer |
| --- | --- | --- |
| `bid`, `remove_listing` | The auction's, or the player's | Final `listing_not_found` |
| `buy_drop` | The bucket's, or the player's | Final `drop_not_found`, for the whole of a partition during which the drop was created |
| `get_listing`, and `watch_listing`, which uses it | The auction's | `listing_not_found` |
| `cancel_listing` | The player's, if it is also the auction's | `listing_not_found` instead of `not_seller`; found by reading |

`get_drop`, `watch_drop` and `control_drop` go to the creator, and had no race. With the excuse removed and `drop_not_found` checked too, 3 of the
simulator's first 100 seeds failed. None of 300 does with the fix.

## Options

Only the last two were built.

| Option | Verdict |
| --- | --- |
| Keep `create_drop` pending until every shard has it | No drop could be created during a partition, and reads show the IDs before the `ok` |
| Park the request at the deciding shard until the definition arrives | A made-up ID holds funds and memory for ever |
| Refuse every unknown ID as retryable | A made-up ID never gets a final answer |
| Cache the creator's "does not exist" | Not monotonic: IDs are sequential, so today's made-up ID is tomorrow's drop |
| Record the request as pending, ask the creator by message, and execute it on the reply | A pending key may not be refused or fenced, so the second step needs its own rules; and it does nothing for reads |
| The request carries the definition, as bucket reports already do | **Chosen** for the deciding shard. It also brings a later pause, resumption or opening time |
| The leader reads from the creator, and logs an absence with the repeated command | **Chosen** for the player's shard and for reads. Nothing is recorded or held meanwhile |

The read starts after the request has arrived, so an absence was true at some instant of the request. If the drop exists, the request is refused as
`unavailable`; the definition is then at most one delivery away.

A first draft let the leader refuse with `region_unreachable` before the log. A deposed leader could then have refused a key that its successor had decided.
So the state machine gives that refusal, after the check of the key.

## Cost

A request that passes the player's shard grows by the definition, 58 bytes in the test, unless the decider is that shard or the creator. Losers that a fact
rejects send nothing, as before. A made-up ID costs two commands in the log and one read.

## Completing the read

The read's result must not wait for `completions.deliver`, and every client's call at first paid for that with a type test of its receiver. Letting `deliver` accept completions
while it runs was rejected on paper. It is the last step of a cycle, so the repeated command or the forwarded result would wait for another cycle, up to a tick of 100 ms; a stream
could be woken twice in one cycle; and the read would count as a client's. The read now has its own node as its origin, a field that `completeCall` tests anyway. We did not time the change.
