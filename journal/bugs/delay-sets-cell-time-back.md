# A network delay set the cell's time back

- **Found by** a model testing the core on real processes, with delayed links. Promises FM-3, DR-10, TM-2. The second release has it too.
- **Symptoms.** With right clocks, a node whose links had a delay of 600 ms answered the final `drop_not_open` after another buy of the drop was `ok`.
  With one slow clock, a delay of 1.2 s from a node that then died left the whole cell 1.2 s behind for as long as that node was down.
- **Cause.** A sample of a peer's clock is a lower bound, early by the delay, and the cell's time was the median of those. A silent peer's vote for no change then kept the error.
- **Fix.** A peer's report of its inbound delay is its clock's lead plus a delay, and so an upper bound. A node that has joined lowers its time only to the median of the upper bounds.
  The rule can only keep a time that the median has had. A decrease of over 4 minutes is the correction of a date, and is followed at once.
  A node whose clock is outvoted over a slow or unmeasured path dated no `buy_drop`, which [let an early buy win](buy-before-opening-wins-through-delayed-node.md).
- **Failed attempt.** A separate time for the API fixed the first symptom, but not timestamps and deadlines. It also trusted a started node's own clock, which a report about the node's previous process can confirm wrongly.
- **Cost.** No format changes: both releases send the reports. A node follows its majority's step back once their next reports arrive. A delayed leader no longer counts as having a wrong clock, and hands over as a slow node.
- **Limits.** A node that starts during a delay has no earlier time to keep, so it accepts an expired token for the length of the delay.
- **Tests.** `TestDelayedFramesDoNotMoveTime`, `TestDelayBetweenTwoSurvivorsDoesNotMoveTime`, `TestNodeThatStartsDuringDelayReportsPossibleLag`, `TestBuyIsDatedOnlyByAConfirmedTime`. `TestNodeFollowsItsMajoritysStepBack` guards the opposite case.
