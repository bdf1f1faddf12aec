# backup-3: a drop of version 1 had the wrong state after finalization

**Found by** a model testing upgrades, with `backup-3-released-drop-state.py`.

**Symptom.** Such a drop was `sold_out` with an open auction, or `open` with its only copy sold, and its auction counts were 0.

**Cause.** Its auctions never reported their end to the creator.

**Fix.** From version 3 they do. On reaching that version, each shard also reports its auctions that have already ended, and the copies that its players have won, which their counts for the
per-player limit still show. A copy that is on its way then is reported on delivery.

The first fix counted the earlier auctions as unsold, because their results are only in the archive, which apply cannot read and which is pruned. A drop that had sold everything was then `closed`.

The second was `closed` until the winners' reports arrived, which ends a watch; a model reviewing it suspected that, and the test world showed it. Each shard now says when it has reported, and
when its bids from before the upgrade are settled. Until then the creator does not count an end that may be a sale, so a read waits or is `stale`.

**Cost.** In a world with such auctions, each shard visits all its players once, in the entry that raises its version; we did not time it. Up to two messages for each ended auction, and two for each shard and drop.

**Tests.** `TestDropOfVersion1CountsItsAuctionsAfterUpgrade`, `TestSoldOutDropOfVersion1IsNeverClosedDuringUpgrade` and `TestUpgradeCountsEachSaleOfVersion1AuctionOnce`.
