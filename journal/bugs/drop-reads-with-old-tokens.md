# A search showed less than a read of a drop had shown

**Found by.** A model testing the clients.

**How it showed.** After a confirmed reschedule, `get_drop` showed the new opening and the session's search the old `closes_at`, in 29 of 40 searches.
After `list_drop_winners` had shown an auction's winner, the search showed it as open, in 11 of 12 rounds.

**Cause.** A drop's token was the time at which its creator first showed that state. A viewer could fix that time before the other regions had applied
the control. `list_drop_winners` had no token.

**Fix.** `get_drop` already reads the shards of the open auctions, and now adds each one's token. For a shard that does not answer, it covers the 10 s
after the creator first showed the state, in which the control was confirmed or timed out. Each shard's part of `list_drop_winners` has the time at which it
first showed those sales.

**Cost.** A field in `DropWinnerPage`. If a region is cut off within 10 s of a drop's change, searches of the drop's viewers name it as missing.

**Tests.** `TestTokenOfADropCoversTheShardsOfItsAuctions`, `TestWinnersOfADropCoverTheirAuctions`, `TestUnaryReadReturnsTheShardsToken`.
