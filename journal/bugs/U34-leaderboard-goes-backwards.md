# U34: a session's leaderboard can go backwards (open)

- **Found by** a model that read the manual. A tester saw 40 to 104 lower scores in 2,100 queries, without a fault.
- **Cause.** The clients add no token to a leaderboard, because that of a write makes it wait for up to a second.
- **Tried, and undone.** Each client's session kept a second token, of its leaderboards alone. In Go it had no effect (fixes7f-6): a node puts that token into the leaderboard, and the client and the test's mock used the envelope.
  In TypeScript, each query took 1.4 s while any cell of the world was down (fixes7f-7): the token is a region's newest summary, and the node waits for its oldest. That is worse than the bug.
- **Left to try.** Let a node not wait for a region that it will mark as stale, and then repeat the attempt against real nodes.
- **Test.** `TestLeaderboardGetsTheTokenOfAnEarlierLeaderboard`, an expected failure.
