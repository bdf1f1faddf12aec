# outage-added-twice: 64 pauses make a drop count a missed outage again

**Found by.** A model testing 81027f4 to 27cca3e on real processes. Promise DR-4. Neither 45a3a3e nor 7db0073 has it.

**How it showed.** Oceania misses a trading outage of 8 s and adds it after its restart, while Europe stays down. The drop is paused and resumed 66 times.
A repeated "trading on" then extends its auction by another 8.3 s. With three pauses it adds nothing.

**Cause**, by reading. The drop keeps the downtime until every region has answered, and looks for its outages at each switch. It remembers only the last 64 periods that it has counted.

A clock step did the same in the test world, to players' auctions too: the next response gave an added outage an earlier date, and an auction gained 27 s instead of 12 s.

**Fix**, from version 3. A shard removes each outage that it adds from the answered downtimes, so a forgotten period cannot repeat one. A change's date is final once its outage has ended.

**Cost.** Up to 64 answered periods in a record instead of 16, because outages split them.

**Tests.** `TestManyPausesDoNotRepeatAMissedOutage`, `TestClockStepRepeatsNoAddedOutage`. The script passes.
