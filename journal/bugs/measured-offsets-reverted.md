# Dating late actions by a measured offset between cells (reverted)

The attempt at [outage-misdated-by-timestamp-lead](../open-time.md#bugs-of-this-cause), [pause-in-future](pause-in-future.md) and [pause-added-twice](pause-added-twice.md). Its commits are 2d6b155, 54c2282, 9959dd1 and bc11449.

**Design.** A shard's lead is its timestamp minus its cell time. Each shard kept its last lead while it reached every region, and an action carried the deciding shard's.
If both were from the same interval, their difference was the offset between the two cells, which converted the deciding cell's time. A gap in the log or a growing lead invalidated a measurement.

**What it fixed.** On real processes with constant offsets, a missed outage of 18 s added 18.0 s instead of 9.0 s, and a missed pause 18.0 s instead of nothing. Of 9,500 random schedules with wrong clocks, 2,424 were wrong instead of 4,375.

**What it broke.** Two models testing it found these on real processes. Each was right before it.

| Regression | Outcome |
| --- | --- |
| [Ends of a pause dated differently](pause-ends-dated-differently.md), [a cancellation after a third region's step](cancellation-dated-before-close.md), [a restart with slow clocks](../open-time.md#bugs-of-this-cause), [a finalization during a pause](pause-added-twice-at-finalization.md) | Fixed in 9959dd1 and bc11449 |
| intervals-1: a cell's error of 3 s is corrected gradually while a region is down. The old offset stays in use, so with all clocks right a paused or cancelled auction sold, or a won one was refunded | No fix: a gradual correction leaves no trace in the log |
| intervals-2: the fastest region returns after the deciding shard has stalled. A cancellation from after the close refunded the winner | Not attempted |

**Why it was reverted.** The new bugs change who wins an auction, as the old ones do, and the first needs only the usual way of correcting a clock. The old bugs are more frequent in random schedules, but not worse.

**Rejected by reasoning.** An age in each response to a sync: the queued action can arrive first, and an extension cannot be undone. Offsets from the pings between regions: the cells of a region differ, and only two nodes of each are pinged.
