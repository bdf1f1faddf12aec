# Auctions closed 9 s early with one fast clock and a dead node

- **Found by** a model testing the [bounds of a node's time](time-stays-early-after-start-during-delay.md) on real processes. Those bounds introduced it. Promises G5-1, TM-2.
- **Symptom.** One clock of three was 9 s fast, a node was dead, and the third clock stepped forward by 200 ms and back. The fast node took its clock for the cell's time, led shards and answered `listing_closed`.
- **Cause.** After a step a silent peer votes for an interval of 10 s. The right clock fell below it, so that vote and the fast clock were the only majority.
- **Fix.** With a silent peer the time rises at most to the second latest live clock, or to the only peer's if the own clock is known to be wrong.
  A clock is passed over only if it is more than 600 ms slow, so a small step does not let a delayed peer confirm a fast clock either.
- **Failed attempt.** The wider tolerance alone made two clocks agree that were 400 ms apart, and the time rose to the later one. Random schedules showed it. A majority must still agree within 100 ms.
- **Cost.** No format changes. A node that starts during a delay keeps an early time, and refuses buys, if a slow clock is within 600 ms of that time. In the case above the fast node refuses buys until its clock is corrected or the third node starts.
  It reintroduced [drop-not-open-after-opening](drop-not-open-after-opening.md) and [drop-not-open-outlasts-delay](drop-not-open-outlasts-delay.md), which are open.
- **Limit.** If one clock of three is over 600 ms slow and a second has stepped forward, a node that has not measured its time can follow that step, which a plain median would not.
  Its measurements are the same as with two right clocks and a delay.
- **Tests.** `TestSilentPeerDoesNotConfirmFastClock`, `TestDelayedPeerDoesNotConfirmFastClockAfterSmallStep`, `TestCellTimeInvariantsUnderRandomFaults`, which allows that limit.
