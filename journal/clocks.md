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

**Left.** A cell that starts with a wrong date closes its own listings by it. Its timestamps reach every region, and take twice the
error to wear off.
