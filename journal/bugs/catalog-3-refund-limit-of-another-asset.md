# catalog-3: lowering one asset's limit lifted the limits of refunds in others

- **Found by** a model testing this release's fixes to the catalog (`catalog-3.py`).
- **Cause.** The fix of economy-3 gives a pending offer an unbounded limit when any limit is lowered, because its record has no assets. Each later request inherited that, and passed it on.
- **First fix.** An unbounded limit was no longer inherited. A model checking its record of requests then saw the offer itself return 120 copper under a limit of 60.
- **Second fix.** An offer recorded each stack's limit. A model testing that saw an offer inherit only for its first asset, and a refund reach the previous limit of a player who had never been above the new one.
- **Fix.** A pending offer records the quantity and the bound of each stack, and a request inherits for each of its own assets. An update that lowers a limit sets the bound to the player's balance with the pending debits,
  and likewise for slots, which a third model found still had the whole previous capacity.
- **Cost.** About 12 bytes for each stack of a pending offer.
- **Tests.** `TestLoweredLimitOfOneAssetDoesNotLiftThatOfAnother`, `TestEachStackOfARejectedOfferHasItsOwnLimit`,
  `TestOfferInheritsTheLimitOfEachOfItsStacks`, `TestLimitThatIsLoweredMeanwhileKeepsOnlyWhatThePlayerHad`, `TestCapacityThatIsLoweredMeanwhileKeepsOnlyTheSlotsThatThePlayerHad`.
