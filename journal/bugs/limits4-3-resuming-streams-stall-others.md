# limits4-3: one player's reconnections stopped others' event streams

**Found by.** A tester, a model.

**How it showed.** A player reopened its stream 18 times a second from a cursor 30,000 entries old. A game server's stream on that node got no event for 15.5 s.

**Cause.** Such a stream joined the shard's live dispatcher, which reads from its least sequence. The node's streams selected more of those entries than one read holds, so the reader was moved back before it reached the end.
A test then showed the same starvation in the catch-up: a new subscription counted as the one that had waited longest.

**Fix.** After a read that ends before the ledger does, the live dispatcher serves nothing before the furthest sequence that it has reached. Those streams go to the catch-up. That bound only rises, so of two reads at least one advances.
In the catch-up, a wait counts from the subscription's start. An account's list of subscriptions is now modified in place; 100 streams of the same 1,000 players made 2,002 allocations per reopening, under the dispatcher's mutex.

**Not chosen.** Sending every stream with a cursor through the catch-up costs each a round trip and a second filter, and a stream that has just caught up is still a round trip behind, so it moves the reader back too.

**Tests.** `TestResumingStreamsDoNotStallLiveStreams`, `TestResumingStreamsDoNotStallACatchUp`, `TestSubscriptionsOfTheSameAccountsCopyNoLists`. The script's slowest event takes 0.68 s.

**Cost.** A live stream can still lose one read, a round trip, to a stream that resumes.
