# K43: one player's large offers delayed everyone's remote purchases

**Found by.** A model reading the list of faults.

**How it showed.** Reproduced as its cause, in the state machine's tests: one player had five offers of 256 KiB in flight on one channel, whose window
is 1 MiB. The 2.5 s of the report were not measured again.

**Cause.** An offer carries the attributes of up to 256 unique items, shares the market lane with purchases, and was limited only by count.

**Fix.** From cluster version 3, an offer with unique items is refused as `overloaded` while 64 KiB of the player's offers are pending. One player so
has at most about a third of a window in flight, with any token and through any number of nodes. A lane for trades was rejected: it would move the
delay to other players' trades.

**Cost.** A player's second large offer waits a round trip. Several players together can still fill a channel.

**Tests.** `TestLargeOffersOfOnePlayerDoNotFillAChannel`.
