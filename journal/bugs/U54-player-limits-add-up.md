# U54: the limits of many player tokens add up

**Found by.** A model reading the code.

**How it showed.** Each player may leave 4 MiB of responses unread on a node, so 1,000 tokens could hold 4 GiB.

**Cause.** The limit was only per subject.

**Fix.** While all players together have 256 MiB, each is limited to 64 KiB. One shared limit was not chosen, because 64 tokens could then refuse every other player's reads.

**Test.** `TestUnreadResponsesOfManyPlayersAreBoundedTogether`.

**Cost.** In that state a player's larger pages get `overloaded`.

**Large offers.** Five players' offers put 1.3 MB into a channel's window of 1 MiB, although [each player is limited](K43-large-offers-fill-channel.md).
From cluster version 5, an offer with over 4 KiB of attributes is refused as `overloaded` while its channel holds 512 KiB. The channel's size is replicated state, so all replicas agree.
Small offers and purchases are never refused for it. The cost is that a few players can delay others' large offers. `TestLargeOffersOfSeveralPlayersDoNotFillAChannel` shows both versions.

**Still open.** Each player may create 20,000 permanent records a day. A quota for a whole shard would let a few players stop all others' writes, so none was built.
`TestDailyQuotasOfAShardsPlayersAreBoundedTogether` is the expected failure.

**Withdrawn offers (fixes14c-2).** A tester, a model, had 60 players replace offers of 250 KB with empty ones, and a bystander's remote purchase took 3.1 s instead of 0.22. The offers returned in the reverse channel, which the limit did not count.
From version 5, a trade's message of over 4 KiB waits in the outbox's deferred lane while the market channel holds 512 KiB, and each logged acknowledgement moves such messages to the market lane. That covers withdrawals, cancellations, expiries and commits.
A player's later trade messages wait behind its deferred one, because offer views and invitations depend on their order. The counts per player are derived from the lane. The purchase now took 0.23 s (one run of `offers_delay_purchases.py`).
`TestReturningLargeOffersDoNotFillAChannel` shows both versions, and `TestDeferredOfferDelaysOnlyItsPlayersTradeMessages` the order across a restart.

- **Cost.** Large offers get up to three quarters of the window, and an acknowledgement is logged up to 100 ms late, so a mass of them returns more slowly. A trade's message costs one more lookup of its channel.
- **Rejected without a build.** In the transfer lane a withdrawal could overtake the acceptance of its own offer. A refusal needs a rule for each way to end an offer, and an expiry has no request to refuse.
  A larger window still sends the purchase behind all of the bytes. Deferring every trade message would delay bystanders' small trades.
