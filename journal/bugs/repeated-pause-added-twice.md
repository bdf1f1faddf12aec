# repeated-pause-added-twice: a pause that two regions repeated over 128 times was partly added twice

**Found by** a model testing the fixes of pauses, on real processes. A regression of 296c991. Promise DR-4.

**How it showed.** A region missed 200 repetitions in 21 s, and got the two other regions' queues one after the other. The second queue raised its extension from 21.3 s to 24.9 s.

**Cause.** A late message inserts an evicted pause again, whose period is then listed as new. The counted periods prevent a second addition, but each repetition took one of their 64 entries.

**Fix**, in version 3. A missed period is joined with the counted ones that it overlaps or adjoins, so a run of repetitions takes one entry. It has no cost.

**Test.** `TestPausesRepeatedThroughTwoRegionsCountOnce` fails without the fix.
