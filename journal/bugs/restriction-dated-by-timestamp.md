# A third region's fast clocks made a late close ignore an earlier freeze

- **Found by** a model testing deadlines on real processes. A regression of [restriction-during-deferred-close](restriction-during-deferred-close.md). Promises EC-9, EC-10 and G5-1.
- **Symptom.** One region had run with clocks 60 s ahead. A second acknowledged a freeze, an unfreeze or a binding 11 s before the `closes_at` of an auction in a third, which was paused.
  The change arrived before the settlement and was ignored: a frozen player paid, or a soulbound item was sold.
- **Cause.** The change was dated by a timestamp, which follows the fastest region, and compared with a deadline in cell time.
- **Fix.** The message has the sender's cell time. The trading switch, the other setting that moves deadlines, converts its timestamp to an age first.
- **Cost.** A deciding cell whose clocks are behind the listing's now dates a change too early also while it is connected, so a change from just after the deadline can count, as it did before the history existed.
  That is the smaller error, because the result then agrees with the restrictions at the settlement. See [restriction-dated-by-deciding-region](restriction-dated-by-deciding-region.md), which has the rejected designs.
- **Test.** `TestRestrictionTimeDoesNotDependOnClocksOfThirdRegion`.
