# fixes11a-1: while a region's first cell was down, searches omitted its other cells' listings

**Found by** a tester, a model.

**How it showed.** With europe-1 killed, 140 of 264 searches after a write omitted the listing in oceania, and 26 of 262 in europe, in 3 of 3 runs. The pages had `missing_regions`. c57a456f does the same.

**Cause.** A route had one backup source for all shards that had stalled at its preferred one, and judged it by their least progress. The stopped shards never advance, so a working backup was replaced every 3 s, even by a stopped node.
A backup was also restarted whenever another shard stalled, which across the WAN costs a handshake.

**Fix.** `internal/service/feed/backups.go` judges each shard by itself. A backup stays while it advances a stalled shard that no earlier one does, and only the remaining shards try the next source.
The alternatives in the preferred source's own cell now come last, because each stopped one costs 3 s. The tester's script then had 1 omission in 482 pages, on a loaded machine, after the full wait of 400 ms.

The omissions after a paused cell's resumption had [another cause](index2-1-resumed-cell-interrupts-feeds.md).

**Test.** `TestStoppedCellInterruptsNoOtherCellsFeed`.

**Cost.** One more connection for each route while some shards have stopped everywhere. No format changed.
