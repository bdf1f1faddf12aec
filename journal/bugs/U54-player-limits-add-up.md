# U54: the limits of many player tokens add up

**Found by.** A model reading the code.

**How it showed.** Each player may leave 4 MiB of responses unread on a node, so 1,000 tokens could hold 4 GiB.

**Cause.** The limit was only per subject.

**Fix.** While all players together have 256 MiB, each is limited to 64 KiB. One shared limit was not chosen, because 64 tokens could then refuse every other player's reads.

**Test.** `TestUnreadResponsesOfManyPlayersAreBoundedTogether`.

**Cost.** In that state a player's larger pages get `overloaded`.

**Still open.** Each player may create 20,000 permanent records a day. A quota for a whole shard would let a few players stop all others' writes, so none was built.
Several players' large trade offers can still fill a channel ([K43](K43-large-offers-fill-channel.md)); that was not attempted.
`TestLargeOffersOfSeveralPlayersDoNotFillAChannel` is the expected failure: five players put 1.3 MB into a window of 1 MiB. The sum of the daily quotas has no test, because no bound on it is stated that a test could assert.
