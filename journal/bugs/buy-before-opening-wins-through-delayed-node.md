# A buy from before the opening won the only copy through a delayed node

- **Found by** a model testing the [previous fix](delay-sets-cell-time-back.md) on real processes. That fix introduced it. Promises DR-10, FM-3.
- **Symptom.** A buy that reached a node with links delayed by 600 ms, 550 ms before the opening, was `ok`, and the first valid buy was `sold_out`.
  The node had restarted during the delay, or its clock was 1 s fast.
- **Cause.** A node that doubted its time sent the buy undated, so the shard judged it by its late arrival. It also doubted a time that it had measured before the delay.
  A node with an [unconfirmed time](tokens-expire-by-an-unconfirmed-clock.md) sent undated buys too.
- **Fix.** From cluster version 2 a node dates a buy or refuses it as `unavailable`. It dates buys once the [bounds of its time](time-stays-early-after-start-during-delay.md) have been within 100 ms, and until the cell's time steps.
- **Failed attempt.** Trusting the own clock before the first reports, if it agrees with the median. In random fault schedules a slow clock agreed with delayed samples, and was up to 1 s wrong.
  A clock that merely lies between the bounds proves no more: its error looks the same as an asymmetric delay.
- **Cost.** A node refuses buys until its peers' first reports, and for the whole of a delay that has lasted since its start, also for a drop that is long open. [docs/time.md](../../docs/time.md) lists the cases. No format changes.
- **Tests.** `TestBuyIsDatedOnlyByAConfirmedTime`, which expected an undated buy and now expects the refusal, `TestMeasuredTimeStaysReliableDuringDelay`, `TestClockWithinRoundTripIsNotReliable`.
  `TestStepOfAllClocksDuringDelayIsMeasuredAgain` and `TestTimeIsReliableAfterTieIsBroken` check that refusals begin and end.
