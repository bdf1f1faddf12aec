# A repeated large offer delayed other players' remote purchases

- **Found by** a model testing the economy's limits. A player repeated an accepted offer of 256 KiB 75 times, and another player's remote buy took 4.8 s instead of 0.27 s. Release 7db0073 has it too.
- **Cause.** The limit of [K43](K43-large-offers-fill-channel.md) counts the items that leave the inventory. An offer that is in escrow already moves none, but its message listed the whole offer with every item's attributes.
- **Fix.** From cluster version 3 that list has no attributes. The trade's shard has always replaced them by those of the items in escrow.
- **Cost.** None.
- **Test.** `TestRepeatedOfferSendsNoAttributes`.
