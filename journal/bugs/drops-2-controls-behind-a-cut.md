# drops-2, drops-3, drops-9: commands left a region selling

**Found by** a model testing drops, with `reverse_succeeds_while_region_sells.py`, `cancel_skips_selling_region.py` and `pause_needs_first_region.py`.

**Symptom.** `drop reverse` succeeded while a region behind a cut kept selling. After it, `drop cancel` answered `drop_closed` and did not go to that region. `drop pause` failed if the first region lacked the drop.

**Cause.** The commands took a response that names no region for one about all regions. Only a success names any.

**Fix.** A control starts with every region unconfirmed, and goes to each that still is. `drop_closed` confirms only the region that said it, and a refusal none. A resumption stops at
`drop_closed`, so that it reopens no other region. `drop reverse` cancels in the same way, connects to the creator's region, and succeeds only if every shard had the cancellation
(`uncancelled_regions` of `list_drop_winners`) before a read that is not stale counted the sales. `--player-limit 0`, which meant 1, is an error.

**Cost.** A control of a closed drop asks every region. A new field in `DropWinnerPage`.

**Tests.** `TestControlGoesToEveryRegionThatMayLackIt`, `TestReversalNeedsFinalSales` and `TestReversalStopsDropBehindCutAndWatchIsStale`.
