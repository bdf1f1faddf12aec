# backup-3: a drop of version 1 had the wrong state after finalization

**Found by** a model testing upgrades, with `backup-3-released-drop-state.py`.

**Symptom.** Such a drop was `sold_out` with an open auction, or `open` with its only copy sold, and its auction counts were 0.

**Cause.** Its auctions never reported their end to the creator.

**Fix.** From version 3 they do. On reaching that version, each shard also reports those that have already ended.

**Still open.** The auctions that ended earlier count as unsold, so a drop whose copies all sold can be `closed` instead of `sold_out`. Their results are only in the archive on disk, which
apply cannot read and which is pruned after the retention. A read could consult it, but its counts would then decrease with the pruning.

**Cost.** One message for each ended auction of such a drop, once.

**Test.** `TestDropOfVersion1CountsItsAuctionsAfterUpgrade`, which also has the expected failure.
