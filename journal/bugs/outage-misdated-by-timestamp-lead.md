# An auction sold despite a missed outage, because a cut-off region had fast clocks (fixed, but for two open cases)

- **Found by** a model testing late closes on real processes. One region was 60 s fast and cut off, and the auction's was stopped. The third paused the drop, or switched trading off, 5.7 s before `closes_at`. The auction sold. Promise DR-4. 7db0073 sells it too.
- **Cause.** A shard dated a missed change by the age of its timestamp. Without the fast region, timestamps advance at half speed, so a change of 18 s ago seems 9 s old, and an outage half as long.
  The same happened if the fast region was the one that was down, or had decided the change.
- **Fix**, from version 3. Each shard keeps its last lead while it reached every region, with the timestamps between which it had that lead. A change carries the deciding shard's.
  If the two intervals overlap, the difference of the leads is the offset between the cells, which converts the deciding cell's time. Otherwise the age applies as before. With right clocks all leads are zero, and both give the timestamp.
  A shard sends no lead after a possible step of its own clocks: a gap in its log, a growing lead, or an entry at half speed, which the leader now marks.
  A drop's actions are dated in the same way; see [pause-in-future](pause-in-future.md).
- **Designs rejected by reasoning.**

  | Design | Wrong if |
  | --- | --- |
  | An age in each response to a sync | The queued change arrives first and is added at once: after the timeout, after another region's response, and for a final pause. An extension cannot be undone |
  | The deciding cell's time, limited by the receiver's leads before and after the downtime | The fast region is the one that was down |
  | Offsets from the pings between regions | The cells of a region differ, since only two nodes of each region are pinged |

- **Cost.** Five integers in a shard's header, four in each change of the history, and a byte in each entry at half speed. It caused [pause-ends-dated-differently](pause-ends-dated-differently.md) and [outage-misdated-by-own-slow-clocks](outage-misdated-by-own-slow-clocks.md).
- **Open case.** The deciding shard was down too since it last reached every region. Its log cannot tell that from a step of its clocks, for which the age is right; see the argument in [outage-misdated-by-clock-step](outage-misdated-by-clock-step.md).
  [time.md](../../docs/time.md#actions-that-arrive-late) lists all conditions under which the age applies.
- **Second open case**, found by a model testing the fixes of pauses. The fastest region has lost its majority, but one node answers pings. It is not unreachable, so the other shards replace their measurements while their leads decay.
  An outage of 10 s added 5.0 s before this fix and 1.2 s with it. Its length now comes from the timestamps again. No exact fix was tried: an entry would need to say which regions commit entries. `TestUndetectedDowntimeOfFastRegionShortensNoMissedOutage` is the expected failure.
- **Tests.** `TestDecayingTimestampLeadDelaysNoMissedOutage`, `TestRandomClockOffsetsAndCutsChangeNoMissedOutage` and `TestClockStepsOfOtherRegionsChangeNoMissedOutage` fail without the fix.
  `TestRestartOfDecidingRegionDuringDecayChangesNoMissedOutage` is the expected failure. On real processes, built with an offset in the nodes' wall clock, an outage of 18 s added 9.03 s before the fix and 18.00 s with it.
