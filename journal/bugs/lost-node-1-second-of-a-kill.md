# lost-node-1: the second in which a node is lost at the drop's peak can exceed 150 ms (open)

- **Found by** a model running `busy-market-heal` on 18 machines. That second had 110, 176 and 246 ms in the node's region, with failovers of 87 to 129 ms ([time-breakdown.md](../time-breakdown.md#old-against-new-on-the-same-machines)).
- **Cause.** Not traced. The failover's backlog meets the drop's 300,000 requests on the two remaining nodes.
- **Tried.** [Faster detection](../fast-failover.md#detection-again), and elections that prefer a fast host. Only a benchmark on separate machines shows it, so there is no test.
