# U34: a session's leaderboard went backwards

- **Found by** a model that read the manual.
- **Symptom.** By default a second query, on another node, could return an older ranking.
- **Cause.** The clients added no token to a leaderboard, because that of a write makes it wait for up to a second.
- **Fix.** A session of each client keeps a second token, which merges only its leaderboards' tokens. Another node is at most milliseconds behind that. A leaderboard still lags a session's writes, and a buyer's fill, by about a second, which is the documented behavior of a ranking.
- **Test.** `TestLeaderboardGetsOnlyTheTokensOfEarlierLeaderboards`, and one test each in TypeScript and C#.
