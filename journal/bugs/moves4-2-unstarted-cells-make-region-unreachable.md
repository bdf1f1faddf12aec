# moves4-2: cells that had not started made their region unreachable

- **Found by** a tester, a model.
- **How it showed.** Other regions answered `region_unreachable` for 3 to 9 s after `add-cell`.
- **Cause.** Each topology change reset both ping targets, to any nodes of the region.
- **Fix.** A target stays at its node until the preferred one answers, and nodes of cells with shards are preferred. The state of the cell's peers is kept too.
- **Tests.** `TestCellsThatHaveNotStartedLeaveTheirRegionReachable` failed without the fix.
- **Cost.** Gateways spread to an added cell only once it has shards.
