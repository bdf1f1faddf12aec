# core-6, core-7: senders kept a gateway that could not relay

**Found by.** A model testing the core.

**How it showed.** The survivor of a dead cell refused all remote requests for its region's healthy cells. A gateway that had lost its own region, but
not the WAN, held transfers and purchases for as long as that lasted.

**Cause.** A gateway was judged by its pings alone.

**Fix.** An isolated node of a large region answers no ping from another region. For a whole cell that is cut off, the sender decides: when a shard
does not answer and no other cell has answered through the gateway for 2.5 s, it takes a node of another cell for 5 minutes. Letting such a gateway
stop answering was rejected, because it cannot tell that from being its region's last cell, which would then look unreachable.

**Cost.** A sender whose only traffic goes to a shard that is down changes its gateway every few seconds.

**Tests.** `TestSenderLeavesAGatewayWhoseCellIsDown`, `TestSenderLeavesAGatewayWhoseCellHasLostItsRegion`; `core-6.py`, `core-7.py`.
