# fixes19b-1: `bench` counted a removal's delay as a bystander's latency

- **Found by** a tester, a model. With many removals, the p99 of remote buys and bids was about 2,040 ms, against 51 to 60 without them.
- **Cause.** An operator's removal of an auction [now takes 2 s](fixes18a-2-floor-aged-by-slow-clock.md), and the generator still timed it with the players' writes.
- **Fix.** It is counted like the operator's switches and drop controls, which are no bystanders either.
- **Test.** `TestRemovalIsNoBystander`.
