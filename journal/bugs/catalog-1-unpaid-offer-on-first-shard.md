# catalog-1: an unpaid offer that was bound in transit still arrived from a region's first shard

- **Found by** a model testing this release's fixes to the catalog (`catalog-1.py`).
- **Cause.** The market lanes between first shards carry the catalog updates, so they cannot wait for one. The older credit was ahead of the binding in that queue.
- **Fix.** An offer that was traded for nothing travels in a lane for transfers, which waits for the binding.
- **Open, with [economy-4](../open-time.md#bugs-of-this-cause).** If its recipient gives the second confirmation, the credit stays in the market lane, ahead of that player's answer. It can then arrive
  if a cut begins between that request and its answer.
- **Cost.** None measured. Such a credit joins the backlog during a cut.
- **Test.** `TestUnpaidOfferBetweenFirstShardsReturnsAfterABinding`.
