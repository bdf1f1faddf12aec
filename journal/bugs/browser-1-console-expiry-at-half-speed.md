# browser-1: an undecided switch undid a later one while timestamps advanced at half speed

**Found by** a model testing the console, on real processes.

**Symptom.** After a region's fast clocks were corrected, a delayed "Disable trading" executed after the later "Enable trading", and no write was listed as in flight.

**Cause.** `waitForExpiry` read the region's clock once and then measured the wait by the browser's clock, so it ended before the earlier write's `not_after`.

**Fix.** It reads the clock again after each sleep, and removes an earlier write only by such a reading.

**Cost.** At least one more clock read per wait. If it fails, or 15 s do not suffice, the action reports "Not final".

**Test.** The browser test "an undecided switch expires by the region's timestamps, not by the browser's clock".
