# Two leads about unconfirmed regions (no promise broken)

**Found by** models reading the code. Both were run on real processes, with two regions. In both, the action's result named the region in `unconfirmed_regions`, as EC-21 requires. The docs now state both effects.

**A freeze during a region's downtime.** When the region returned while the bidder's was up, its overdue auction was cancelled in five of five runs. That order is not guaranteed: the shard waits for one shard of each region, which need not be the bidder's.
When the bidder's region returned 18 s later, the auction was sold. Waiting without a timeout would stop an isolated region's auctions.

**A drop that arrives after its auction's close.** The auction expired on arrival, and the drop was `closed`. No value moved, and the copy was never minted, so an operator can offer it again.
A draw gets its whole window because DR-14 promises entries in a cut-off region. An auction's time stops only for a pause or the trading switch (DR-4).
