# defaults-1: any player token read the richest players' balances

- **Found by** a model that checked the defaults. The previous release kept it for compatibility.
- **Cause.** A leaderboard was the same for every role.
- **Fix.** A player token gets the IDs and ranks, and only its own score. That holds for `top_sellers` too. A player can still bound a balance by comparing ranks with its own.
- **Test.** `TestPlayerTokenReadsNoBalanceOfAnotherPlayer` was an expected failure.
- **Cost.** A player's read decodes up to 100 rows. A client that shows scores must get them from its game server.
