# studio4-9, U60: an erased player stayed readable

- **Found by** a tester, a model, in seven records that the manual did not list. Player tokens read five of them.
- **Cause.** Erasure closes the account on its own shard. Records on other shards keep the ID, and only reads that name the player looked at the account.
- **Fix.** No player token reads the ID, by [three means](../erased-players.md). Services still read the records that the manual now lists, each with its reason. Item histories, receipts and the trail (U60) are among them: they are hashed and audited, and are not rewritten.
- **Tests.** `TestNoPlayerTokenReadsAnErasedPlayer` and `TestEventsOfAPlayerTokenNameOnlyPlayersWhoAreNotErased`. `erased_player_stays_readable.py` passes.
- **Cost.** Only for player tokens: a point read for each counterparty in a ledger page, event batch or trade, so a round trip if one is in another region. A listing no longer shows them past bidders, or anyone else once it is closed.
