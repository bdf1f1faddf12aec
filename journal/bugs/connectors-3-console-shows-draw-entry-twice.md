# connectors-3: the inventory showed a draw's entry twice

**Found by** a model testing the clients and the console, on real processes. Release 7db0073 has it too.

**Symptom.** A player with 1,000 gold had the rows "held 400", "draw 400" and "available 600".

**Cause.** `Player.held` includes bids and entries of draws, but the view omitted only the escrow of bids.

**Fix.** It omits both. No other escrow location is part of `held`.

**Cost.** None.

**Test.** The browser test "the inventory shows the funds of a draw's entry once".
