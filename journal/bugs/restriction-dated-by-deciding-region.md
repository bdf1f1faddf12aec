# restriction-dated-by-deciding-region: a late close misdates a freeze if two regions' clocks differ (fixed for measured offsets, open for others)

- **Found by** a model testing deadlines, by reading. Promises EC-9, EC-10 and G5-1, after a step of most clocks of a cell.
- **Symptom.** A freeze, an unfreeze or a binding reaches a listing's shard between the deadline and a late settlement. If the deciding cell's time is 3 s ahead of that shard's, a change from 1 s before
  the deadline is ignored. If it is 3 s behind, a change from 1 s after the deadline counts.
- **Cause.** `wasRestricted` compared the cell times of two cells without their offset.
- **Attempts.** The first two were run, and the others compared by reasoning.

  | Date of the change | Wrong if |
  | --- | --- |
  | The sender's timestamp | Any region but the receiver's is or was fast ([restriction-dated-by-timestamp](restriction-dated-by-timestamp.md)), or the sender is slow and isolated |
  | The sender's cell time (kept if no offset is measured) | The two cells' times differ |
  | The receiver's cell time minus the timestamp's age | The lead has changed since the decision, as it does after every correction, or the receiver has had no recent message |
  | The earlier of the last two | The sender is slow, or a third region's lead has grown |
  | The timestamp if the receiver has no lead, else the cell time | The sender is fast, or a lead ends during the downtime |

- **Fix**, from version 3. Every setting carries the `DecisionLead` of [outage-misdated-by-timestamp-lead](outage-misdated-by-timestamp-lead.md), also when it is relayed. If both shards measured their leads
  at the same time, `DateSetting` adds the difference to the sender's cell time. It ignores up to 250 ms, which the delays of a fast third region's messages can cause between two right clocks.
- **Failed attempt.** Accepting every offset within the bounds of `DateDecision` broke a case that had been right: the receiver's clocks are corrected by 8 s during a cut, and it is then down for over 20 s.
  The outdated offset made a freeze from after the deadline count. So after a possible step of the receiver that precedes the change, the timestamp's age must confirm the offset.
- **Cost.** A tag and four integers in each setting's message, and a copy of the setting for each broadcast and relay. A corrected date is only as exact as the leads, which include the delays of messages.
- **Open case.** The cells' times differ, and the offset is not measured; [time.md](../../docs/time.md#actions-that-arrive-late) lists when. The change is then misdated as before.
- **Why no exact fix is possible for it.** Take two regions, of which the south is down from before a deadline at 60 s. The east's machines reboot twice: once for 3 s, and once briefly with clocks that are then 3 s ahead.
  The east decides a freeze between the reboots, at 62 s by its clocks. If the step came first, that was at 59 s and must count. Otherwise it was at 62 s and must not.
  Both runs have the same clock readings, logs and messages. A third region could tell them apart, but it may be unreachable when the auction must close.
- **Tests.** `TestRestrictionTimeDoesNotDependOnConstantClockOffsets` and `TestRestrictionDuringDeferralDoesNotDependOnConstantClockOffsets` fail without the fix, and `TestOffsetFromBeforeClockCorrectionDoesNotDateRestriction`
  with the failed attempt. `TestRestrictionTimeDoesNotDependOnClocksOfDecidingRegion`, whose clocks step as the downtime begins, is the expected failure.
  On real processes with the east 5 s fast or slow, one of two freezes 2 s before and after the deadline was misjudged in each run before the fix, and none with it.
