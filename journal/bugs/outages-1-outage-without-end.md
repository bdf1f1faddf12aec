# outages-1 to outages-5: a missed outage was not counted while a third region did not answer

**Found by** a model testing the fix of [handover-1](handover-1-outages-of-other-regions.md). The first four were regressions of that fix.

| Find | Symptom | Cause | Fix, from version 3 |
| --- | --- | --- | --- |
| 1 | After a confirmed "on", a restarted region refused bids for an auction's remaining 5 s, and sold it. | An outage without an end waited for the last response or the timeout, even once "on" had ended it. | A shard keeps each answered downtime until every region has answered. Each response and each arrival of the switch adds the ended outages within those. |
| 2 | An outage that was reported after the timeout added 3 s instead of 23 s. | The same, and only the response had the downtime. | The same. |
| 3 | 128 repetitions of "off" shortened a missed outage. | They evicted its start from the history. | A full history evicts the oldest repetition if over half of it are repetitions. |
| 4 | A cancellation through the restarted region sold an auction that had 5 s left. | Neither the action nor the deadline had the outage without an end. | What was due before an action is computed with the outages that the timeout would add. |
| 5 | A draw that was scheduled ahead and arrived 3 s late lost 3 s. | `mayBeOutdated` returned before its check of the opening. | That check comes first. |

**Property test.** `TestRandomSwitchesAndFaultsExtendAuctionsByTheOutage` runs random switches from every region, downtimes, cuts and delays, and compares every auction's extension with a model after each step.
It has no wrong clocks, pauses or closes. In 3,000 seeds it found three ways to extend too much, none of them reproduced on real processes:

- The shards of a restarted region answered each other while they had only one region's queued changes, which merged two outages. The first form of this fix made that more likely (seed 659).
  A shard that was down in the last 10 s now answers its own region without the downtime.
- A last response from before a second downtime made the history count as complete for that one too. An outage without an end is now left to the repeated request.
- [outages-6](outages-6-second-downtime-merges-outages.md), which was fixed later.

**Rejected on paper.** Adding outages at each arrival of the switch, before any response: queued changes are misdated under a fast clock, and would be added twice.
Recording no repeated value: it starts an outage if another region's change before it is still unknown.

**Cost.** Up to 16 periods in the shard's record and in each drop's, and a timestamp. Each change of the switch visits the shard's drops. A draw that arrives over a second after its opening always asks every region.
After two downtimes within one request, an "on" may be confirmed a round trip before the extension.

**Limit**, by reading. An action that a restarted region decides before it has heard of the outage still closed an auction that was due, until [a later fix](action-decided-without-outage.md).

**Tests.** The four of `missed_outage_sync_test.go` and the property test fail without the fix. The five scripts pass.
