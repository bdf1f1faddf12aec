# restriction-dated-by-deciding-region: a late close misdates a freeze if two regions' clocks differ (open)

- **Found by** a model testing deadlines, by reading. Promises EC-9, EC-10 and G5-1, after a step of most clocks of a cell.
- **Symptom.** A freeze, an unfreeze or a binding reaches a listing's shard between the deadline and a late settlement. If the deciding cell's time is 3 s ahead of that shard's, a change from 1 s before
  the deadline is ignored. If it is 3 s behind, a change from 1 s after the deadline counts.
- **Cause.** `wasRestricted` compares the cell times of two cells, and the state machine does not know their offset.
- **Attempts.** The first two were run, and the others compared by reasoning.

  | Date of the change | Wrong if |
  | --- | --- |
  | The sender's timestamp | Any region but the receiver's is or was fast ([restriction-dated-by-timestamp](restriction-dated-by-timestamp.md)), or the sender is slow and isolated |
  | The sender's cell time (kept) | The two cells' times differ |
  | The receiver's cell time minus the timestamp's age | The lead has changed since the decision, as it does after every correction, or the receiver has had no recent message |
  | The earlier of the last two | The sender is slow, or a third region's lead has grown |
  | The timestamp if the receiver has no lead, else the cell time | The sender is fast, or a lead ends during the downtime |

- **Reverted attempt.** 1bb3130 sent the lead of [the measured offsets](measured-offsets-reverted.md) with every setting. That corrected constant offsets, though not this bug's test, whose clocks step as the downtime begins.
  A model testing it (phases-1) corrected a cell's error of 3 s gradually while a region was down. Freezes still got the old offset, so 12 auctions sold to a frozen player, or 11 won ones were cancelled, when all clocks were right again.
  A gradual correction leaves no trace in the log, so no shard can tell that its measurement is outdated.
- **Test.** `TestRestrictionTimeDoesNotDependOnClocksOfDecidingRegion`, an expected failure.
