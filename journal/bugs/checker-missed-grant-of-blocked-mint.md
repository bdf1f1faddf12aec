# The checker called a buyer ineligible whose asset came from a blocked mint

- **Found by** a model running the simulator, in seed 1293. The product was right: the ledger has the mints a second before the purchase.
- **Cause.** A mint under a key that is no UUIDv7 had an attempt with an unknown outcome and one with `player_frozen`, and executed after the freeze. The checker allowed for that in balances, but not in eligibility.
- **Fix.** Such a mint counts as a possible grant, unless the final inventory shows that no blocked mint has executed. A blocked mint without an unknown attempt still grants nothing.
- **Test.** `TestBlockedMintGrantsEligibilityOnlyAfterUnknownAttempt`; the seed passes.
