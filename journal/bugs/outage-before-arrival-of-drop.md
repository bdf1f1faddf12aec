# A trading outage before a drop reached a shard was omitted, or counted twice

- **Found by** a model following a lead from the tests of [draws-3](draws-3-missed-trading-switch.md). A model checking recorded requests found it independently: a draw that arrived 3.5 s late answered `drop_closed` 2 s before `closes_at`.
- **Symptom.** On real processes, an auction whose drop arrived 2 s late got 7.8 s of a 10 s outage. One whose drop arrived late together with an earlier opening got its whole duration and also an 8 s outage from before the arrival, so a late bid was accepted.
- **Cause.** Only a drop that was over 5 s late asked for the outages. And they were added from `opens_at`, although a late reschedule counts the duration from its arrival.
- **Fix**, from version 3. Auctions and draws also ask if they arrive 1 s to 5 s after the opening. The time between `opens_at` and the local opening is marked as counted.
- **Cost.** Such a drop exchanges two messages with each region, and its announcement waits for them, up to 10 s if a region does not answer.
- **Limit.** A delay of under a second is not made up, with or without an outage.
- **Tests.** `TestOutageBeforeArrivalOfDropIsAdded`, `TestOutageBeforeLocalOpeningIsNotAdded`. Both real-process cases pass.
