# Wrong clocks

**Problem.** An entry's timestamp was the maximum of the cell's median clock and every incoming timestamp, and it decided everything.
Two simulator scripts showed that two seconds of a clock 30 days ahead, in one cell, expired every region's keys and pruned every
ledger. One needed only one wrong clock at a time, because a stopped node's last sample stayed in the median. A region 3 s fast
closed the others' auctions 2.8 s early.

The options below were compared by reasoning about schedules; only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| Expire a silent peer's sample, and nothing else | Leaves two votes, of which the lower wins, so one slow clock stops time. A silent peer now votes for the last median instead |
| The median over regions | A world of two regions has no majority, and an isolated region has no vote but its own |
| Slew towards the wall clock at a bounded rate | At 1%, a true step of 80 s takes over two hours, and a wrong clock still wins in the end |
| Hold steps against the monotonic clock | Chosen. It needs no format, so it also protects a world that is not finalized. It cannot see a clock that is wrong at a start of the whole cell |
| The cell's time in the entry, apart from the timestamp | Chosen. It is a part that is absent while the two are within 100 ms, so a healthy world's log is unchanged |
| Count a gap towards retention after it has lasted one retention | A clock that stays wrong for a day then expires current keys for a month. Gaps wait for an operator instead, which costs only disk |
| Detect gaps in the state machine | Every test that skips a day would need to accept it. The leader marks the entry, and the state machine measures the gap |

**Mistakes on the way.** The first hybrid clock remembered the highest cell time that it had seen. A restarted node's first reading is its own
wall clock, before it has heard a peer, so one wrong clock would have moved the world's timestamps for good. It now remembers only
timestamps of log entries. Holding steps alone was defeated by a rolling restart, since a new process has nothing to continue
from; it now adopts its cell's time. With timestamps spread only by messages, an idle region fell behind a fast one and never reached an
audit's cut; pings now carry them.

## A wrong date at the start of a cell

| Option | Verdict |
| --- | --- |
| Continue from the log's time until an operator accepts the gap | After true downtime auctions would take bids past their close, and an isolated region would not serve by itself |
| Wait for another cell, with no timeout | An isolated region must serve |
| The median of all cells' clocks | A region with many cells and one time server outvotes the regions that never stopped. Each region has one vote |
| Cells whose date is near their log's count first, and win a tie | Built, and undone: [a cell whose clocks stopped](bugs/date-check-regressions.md) set the date of every region |
| The highest timestamp that other cells send | A timestamp may carry an earlier error. Before version 3, which has a record for the cell's time, it only ever corrects a date downwards |
| **Ask the other cells when the log shows a gap, and hold the own date as a step** | Chosen. A start without a gap asks nothing |

**What cannot be decided.** A cell that reaches no other has the same log, clocks and inputs after a month of downtime as after a minute with a date that is a month fast. It must
serve in the first case, and close the auctions that have ended, so it closes them in both. In version 1 one timestamp also bounds new keys and decides retention, so
no value both admits current keys and keeps the old ones.

**Left.** A date that is under 4 minutes off is followed, as such a step is. A cell that has served by a wrong date keeps it until an operator accepts the corrected clocks. Its
timestamps reach every region, and take twice the error to wear off.
