# defaults-4: an auction closed while its bids were refused, and a lower bid won

- **Found by** a tester, a model.
- **Cause.** A leader sheds a write, or refuses it for a held clock step, without an entry. So no log knew of it.
- **Options.** Stopping the shard's open time lets one hot key extend every listing. A stopwatch for each auction needs state in millions of rows, and a message that ends the stop, which can be lost with a leader.
- **Fix.** From version 5 the leader logs the auction's ID, at most twice a second and for 128 auctions, and the shard tells the auction's. That moves its deadline to at least 2 s later, and at most 60 s past the cap on extensions. It stores nothing new.
- **Left.** A refusal by a node before the shard, or a report that arrives after the deadline, prolongs nothing, like a bid that is delayed past it. Overload can outlast the 60 s.
- **Tests.** `TestAuctionKeepsItsTimeWhileOverloadRefusesBids`, which was the expected failure, and `TestRefusedBidsKeepOnlyTheirAuctionOpenForABoundedTime`.
- **Cost.** An auction that is flooded at its end closes later, up to that bound, also if one player floods it. An admitted write costs nothing more.
