# outage-added-twice: 64 pauses make a drop count a missed outage again (open)

**Found by.** A model testing 81027f4 to 27cca3e on real processes. Promise DR-4. Neither 45a3a3e nor 7db0073 has it.

**How it showed.** Oceania misses a trading outage of 8 s and adds it after its restart, while Europe stays down. The drop is paused and resumed 66 times.
A repeated "trading on" then extends its auction by another 8.3 s. With three pauses it adds nothing.

**Cause**, by reading. The drop keeps the downtime until every region has answered, and looks for its outages at each switch. It remembers only the last 64 periods that it has counted.

**Left to try.** No fix was attempted. Keep a counted period for as long as it overlaps an answered downtime.
The change that caused this stays, because the bugs that it fixed sold auctions early.

**Test.** `TestManyPausesDoNotRepeatAMissedOutage`, an expected failure.
