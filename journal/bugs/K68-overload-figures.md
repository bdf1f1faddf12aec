# K68: the overload benchmark was weakened

**Found by** a model reading the journal.

| Change after a missed target | Now |
| --- | --- |
| `overload_goodput_share` used only the first rate of twice the peak | It is again the lowest at any such rate (42915d3, `TestGoodputAveragesStepsWithOneOfferedRate`). The last runs gave 83% and 84% by that definition, against a target of 90% |
| `overload` no longer timed a recovery | `overload-recovery` has the former curve, and reports `recovery_seconds`. Its one run, invalid on a shared machine, did not recover |
| `launch-day-cell` was lightened | Unchanged: its first form needed more than one machine's 32 cores, so its runs were invalid. `launch-day` has the whole load, and [both miss their limit](K48-latency-during-a-drop.md) |
