# guards4-1: a revoked, expired or retired token completed a call that it had opened

- **Found by** a tester, a model. It sent the headers of `RevokeTokens`, waited out the token's revocation, and then revoked a game server.
- **Cause.** The token was checked when the headers arrived. Only `Server.Write` and `Server.Read` checked it again, and nothing did before an answer.
- **Fix.** Every RPC with a token is an `openCall`. Its token is checked when the request has arrived, when that leaves the scheduler's queue, and before a read is answered. See [the design](../open-calls.md).
- **Tests.** `TestRequestThatArrivesAfterItsTokenHasEndedIsRefused` tries every RPC with the three causes, and `TestRevocationHidesTheAnswerOfAReadButNotOfAWrite` the answers. Both failed before. `revoked_operator_completes_admin_call.py` passes.
- **Cost.** A context, a map entry and two checks for each RPC, and one check for each set of responses of a batch stream. `BenchmarkUnaryWrite`, client included, used 149 to 212 µs of CPU against 125 to 154 µs, in three alternating runs on a heavily loaded machine with other changes included. A profile gave 3 µs to the new context, and 7 µs to stack growth, which a node's stream workers avoid and the benchmark's server lacks. `BenchmarkBatchedTransfer` stayed within its noise, at 2.4 to 2.8 µs against 2.2 to 2.6 µs.
