# Feeds dated a snapshot's progress by the wall clock

**Found by.** A model testing clocks, which suspected it from the code. It was not tried on real processes.

**Cause.** A node dated the sign that it is loading a snapshot by its wall clock, and every node downstream kept the highest date and passed it on until its own wall clock was past it.
One fast clock would make that sign permanent, and a subscriber that needs a snapshot takes it for progress of a stalled source. A slow one would suppress it.

**Fix.** Feeds use the cell's time, and keep no date of the future.

**Cost.** None.

**Test.** `TestLoadingExpiresByTheCellsTime`.
