# An auction sold despite a missed pause, because a cut-off region had fast clocks (open)

- **Found by** a model testing late closes on real processes. One region was 60 s fast and cut off, and the auction's was stopped. The third paused the drop, or switched trading off, 5.7 s before `closes_at`. The auction sold. Promise DR-4. 7db0073 sells it too.
- **Cause.** By reading, a shard dates a missed action by the age of its timestamp. Without the fast region, timestamps advance at half speed, so an action of 18 s ago seems 9 s old.
- **Another case.** If the fast region is the one that is down, an outage of 10 s adds 5 s.
- **Failed attempt.** [Dating by a measured offset](measured-offsets-reverted.md) fixed it, but caused bugs that were as bad, and was reverted.
- **Test.** `TestDecayingTimestampLeadDelaysNoMissedOutage` has the expected failure.
