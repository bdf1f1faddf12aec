# U34: a session's leaderboard went backwards

- **Found by** a model that read the manual. A tester saw 40 to 104 lower scores in 2,100 queries, without a fault.
- **Cause.** The clients added no token to a leaderboard, because that of a write makes it wait for up to a second.
- **Tried, and undone.** Each client's session kept a second token, of its leaderboards alone. In Go it had no effect (fixes7f-6): a node puts that token into the leaderboard, and the client and the test's mock used the envelope.
  In TypeScript, each query took 1.4 s while any cell of the world was down (fixes7f-7): the token is a region's newest summary, and the node waited for its oldest.
- **Fix.** The second token again, in Go from the leaderboard itself, and two changes in the node. While a round of summaries arrives, it keeps the previous complete round, so its token names nothing that a shard still owes.
  Once a shard has missed two rounds, it serves the mix, waits only until some shard has the token's round, and marks the region as stale.
- **Rejected on paper.** The oldest summary as the token lets the other shards' scores go backwards. Skipping only regions that are 5 s old leaves 4 s of slow queries after each loss.
- **Measured** on real nodes, with each query at a random node, 1,100 to 2,400 queries for each client and phase: no lower score in Go, TypeScript or C#. The slowest query took 69 ms without a fault, and 34 ms across the loss of a cell.
- **Cost.** A node of the fourth release still waits 1.4 s for such a token while a cell is down. A leaderboard lags a session's writes by about a second, as before.
- **Tests.** `TestLeaderboardGetsTheTokenOfAnEarlierLeaderboard`, `TestLeaderboardTokenDoesNotWaitForStalledShard`, and one each in TypeScript and C#.
