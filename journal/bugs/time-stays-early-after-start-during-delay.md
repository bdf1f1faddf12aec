# A node that started during a delay kept an early time after it

- **Found by** a model testing the [previous fix](delay-sets-cell-time-back.md) on real processes. The bug is older than that fix. Promises TM-2, DR-10, FM-1.
- **Symptom.** One clock was wrong, a node restarted during a delay of 800 ms, and another died. After the delay the node stayed 800 ms early, and answered `drop_not_open` after an opening.
- **Cause.** The node joined at the median of lower bounds, and the dead peer then voted for exactly that time. With an error of over 4 minutes the node also stored it in its steady clock, and led shards by it.
- **Fix.** Until its time is measured within 100 ms, a node keeps an interval for it, and a silent peer votes for that interval. The time rises to the earliest one that a majority of the intervals contain.
  A steady clock that was copied from the median has no vote in this, and rises with it. Its node avoids leading while the interval exceeds 500 ms. A measured time follows the earlier rules.
- **Failed attempt.** Narrowing the interval by two clocks of three, while the third had no vote. A wrong clock within the other's round trip then counted as confirmed. Random schedules of restarts and delays showed it.
  In the final 600 such schedules, no node that would date a buy was over 160 ms off, the check's threshold.
- **Cost.** No format changes. If both remaining clocks lie within the interval, the node [refuses buys](buy-before-opening-wins-through-delayed-node.md) until one is corrected or the third node starts.
- **Limit.** While the interval is wide, the node uses its lower end for tokens and for any shard that it leads.
- **Tests.** `TestNodeThatStartsDuringDelayRecoversWithOnePeer`, `TestSlowClockAndDelayedPeerDoNotOutvoteStartingNode`, `TestOnePeerDoesNotConfirmWrongClockWhenDelayEnds`.
