# catalog-3: lowering one asset's limit lifted the limits of refunds in others

- **Found by** a model testing this release's fixes to the catalog (`catalog-3.py`).
- **Cause.** The fix of economy-3 gives a pending offer an unbounded limit when any limit is lowered, because its record has no assets. Each later request inherited that, and passed it on.
- **Fix.** A request inherits a balance only from a request in one of its own assets, or a bounded one from an offer.
- **Cost.** That one offer can still return above an unchanged limit, by at most its own amounts. The refund of a request that overlaps it can become claimable.
- **Test.** `TestLoweredLimitOfOneAssetDoesNotLiftThatOfAnother`.
