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

## Time as an interval

**Problem.** The cell's time was a point: the median of lower bounds. A delayed frame looks like a slow clock, so a node that started behind a delay was early by it, and no
measurement can tell ([start-during-delay](bugs/start-during-delay.md)). Each repair added a case: ties, votes of silent nodes, limits on increases, a record of the node's own steps
to correct its peers' reports. That made 1,030 lines, about 50 bug files and five known issues, and callers combined five predicates.

**Decision.** `engine/celltime` keeps the medians of the clocks' lower and upper bounds, intersected with the previous interval. Doubt is a refusal. A model had checked that for cells of three;
`TestIntervalContainsTrueTimeWithMinorityOfWrongClocks` checks the code, with cells of five, drift and a changing wrong clock.

| Question | Options | Verdict |
| --- | --- | --- |
| The upper bound, beside binaries of version 3 | Their delay reports | These are means over 250 ms, relative to the receiver's own wall clock, which is why its steps needed a record |
| | A new ping, from finalization on | Two mechanisms, and the old one until then |
| | **The send time in the handshake's challenge** | Every binary echoes the challenge beside its reading, so there is no new frame and no version check. A new binary adds how long it held the challenge. An old one does not, which widens its bound by up to its tick of 50 ms |
| A new interval that is disjoint from the previous one | Replace it, as the model does | With one node down and one clock an hour slow, a correction of the right clock by 5 ms loses the lower bound: `TestSmallCorrectionOfRightClockKeepsInterval` |
| | **Up to 100 ms apart, move to the nearer edge** | Right clocks may differ by that much |
| Samples that are not simultaneous | A short lifetime | With 200 ms, one simulator seed in 400 had a fast clock stop and the next go wrong 49 ms later. Their majority replaced the interval, 203 ms early |
| | **A contradiction needs a second round, read after the first** | A true step of most clocks takes effect one round later |
| The cell's time within an accurate interval | Always the lower bound | Every timestamp and buy's date would trail a right clock by a network delay, and version 3's rules reject a buy that is dated before the opening |
| | **The own clock, limited to the interval** | Exact with right clocks. With a wrong one it is within the 100 ms by which a timestamp could already raise the time |
| Whose clocks count | The cell's nodes in the topology, with a departing node in the position of one that was never heard | Built, and undone. Two voters of a cell of five had leaders but no bounds after a restart, because three unstarted successors counted as silent. A successor that started and died displaced a voter's clock |
| | Only the voters | Not built: two voters could not tell which clock is wrong although a successor runs |
| | **The voters, any other node while it is heard, and at least three** | A voting majority is a majority of the clocks. A cell of five with three voters tolerates one wrong clock, not two. `TestIntervalContainsTrueTimeWithOneWrongClockAndAnyRequiredPeers` |
| Who gives up leading | A wide interval or a wrong clock makes a node unfit | Built, and undone. With one node down, the node with the wrong clock can be the only one with a narrow interval, and it did not take over. A cell that is wide everywhere could not drain a node |
| | **They are conditions, like slowness** | A node hands over only to a peer that is better off |
| Tokens without an upper bound | A nonce of the process in an operator's token | Repairs would need the authority's key |
| | **Only operators' status and repair calls** | They are judged by the node's own time, as before |
| A buy through another region | Compare the two cells' times | Version 3. It costs a round trip, in which a later buy wins, and misses offsets below the delay |
| | **Date it in the buyer's region** | A buy that is sent from elsewhere just before the opening, and arrives after it, now succeeds |

**What it costs.** Version 3 guessed right in some cases in which the interval stays wide, all with a start, a wrong clock, and a dead or delayed peer at once. The node then refuses `buy_drop` until one of them ends.
Other cells no longer decide between two clocks that are under 4 minutes apart: the cell serves by the earlier, where it used to take the right one or, if isolated, have no leader.
Intersecting the intervals on which a majority agrees (Marzullo) would narrow one of those cases, but needs a tolerance between right clocks, which the medians do not. It was not built.

**A surprise.** The new frames shifted one seed of `TestPurchaseThroughGatewaySurvivesFailures` from 2.43 to 2.62 s, over its limit of 2.5 s. Three of six seeds had exceeded it before, too. A shorter route timeout and
an earlier start of the probe's timer changed nothing. A trace showed that two probes each missed a tick by microseconds, and waited 100 ms for the next. They now take the nearest tick: 2.35 to 2.54 s over those seeds.

## Comparing with other regions

**Problem.** A cell followed an error of under 4 minutes that most of its clocks shared ([U21](bugs/U21-wrong-date-under-four-minutes.md)), and two regions could not break a tie (K13).

**The first design** also corrected clocks. Of its choices, only the samples remain.

| Question | Options | Verdict |
| --- | --- | --- |
| Who is moved | Every cell, to the regions' median | Two wrong regions would move a right one that had no fault at all |
| | **Only a clock with a discontinuity since it last agreed** | One reading against the monotonic clock covers a start, a step and a fast slew, so none needs an event of its own |
| A tie of two regions | The one that has run since before the other's last entry | A cell whose clocks stopped during a downtime also appears to have done so |
| | **The one whose process remembers agreeing with the other** | It needs no stored field. After a start of both there is no such witness, and nothing moves |
| The samples | The date check's records | They have no echo, so a delayed answer looks like a slow region, and would set a right cell back |
| | New records in frames of their own | Built. The additional frames shifted three simulator tests that depend on exact timing |
| | **New records in the pings' frames** | Only a cell that withholds entries sends frames for them |
| Entries before the answers | Date them by the log's time plus the uptime | Not built: the jump after the answers would be a second gap, and every key would be in the future after a long downtime |
| | **Wait, for at most 3 s** | A shard's time never goes back, so one entry opens the drop. Tokens and a single node's restart do not wait |

**A mistake on the way.** A starting node verified its time before it had loaded a replica, since no log contradicted it, and then led with that time. It now verifies only against a log.

**Why the correction was removed.** A rolling restart made a cell with right clocks [adopt a wrong region's time](bugs/fixes13a-1-restarted-nodes-adopt-a-wrong-time.md). The wrong guess was that a continuous clock is a right one:
a region that drifts, or is suspended with both clocks, is continuous too.

| Option | Verdict |
| --- | --- |
| No adoption against the own cell's running majority | A restart of the whole cell still adopts |
| A witness lapses once it sees a disagreement | It sees none if it goes wrong during the other's downtime or a cut |
| Only a majority of regions corrects | Two slow regions move a right one that restarts |
| A starting cell refuses while another disagrees | One wrong region stops every other at its next restart |
| **Never set a clock, and only hold a step** | Each node runs by its own cell's clocks. A start with wrong clocks is followed, as in the fourth release |
