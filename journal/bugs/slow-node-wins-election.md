# A node that stepped down as too slow won the next election

**Found by.** A model fixing K2, whose change gave `TestNodeThatLosesPacketsGivesUpItsShards` other random draws.

**How it showed.** With 10% packet loss, the node stepped down at 7.06 s and led the shard again at 7.57 s.

**Cause.** It campaigned about 200 ms after stepping down, and its followers only after 400 ms of silence. The delay for unfit nodes did not cover an impaired one.

**Fix.** An impaired node campaigns 300 ms later, as a draining one does.

**Cost.** If only an impaired node can win, the election takes 300 ms longer.

**Test.** Seed 0 of that test fails without the fix. Of 400 seeds, 5 missed its 3 s limit before and 3 after; those three were not examined. Before the change for K2, 2 of 400 missed it.
