# guards4-5: the creating player's token read an unannounced drop's ID

- **Found by** a tester, a model, in `pending_requests`.
- **Cause.** An operator's action is held under a player, and a `Player` was assumed to be the same for every role.
- **Fix.** A player token gets no pending request of an operator. The same ID was in the result of the operator's key, for a player who guesses that, and so was the ID of another player who had redeemed a receipt. Both are removed too.
- **Tests.** `TestPlayerTokenReadsNoPendingRequestOfAnOperator` and `TestPlayerTokenLearnsNothingOfAHiddenDraw`. `creator_reads_hidden_drop_id.py` passes.
- **Cost.** A player token's `get_player` is decoded if it has a pending request.
