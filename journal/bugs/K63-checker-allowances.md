# K63: the checker excused wrongly returned transfers

**Found by** a model reading the journal.

**Cause.** It accepted a return unless every region had confirmed that the asset was tradable. That excused the case `unbound` of [economy-1](economy-1-K21-record-3-outdated-catalog.md).

**Fix.** In a history of version 3, a return needs a binding that the sender's region may have lacked. The same rule covers an offer that was traded for nothing.

**Kept.** Clients cannot see when a transfer arrives, when an overlapping freeze takes effect, which serials a lost answer had, or which fee a listing got during an update.
The allowances for those excused none of the bugs found.

**Test.** `TestReturnNeedsABindingThatTheSourceMayHaveLacked`, which fails with the previous rule.
