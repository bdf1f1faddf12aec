# fullscale-2, catch-up-1: searches missed 150 ms for up to 27 s after a heal

- **Found by** a tester, a model, at the full scale. Searches had a p99 of about 420 ms.
- **Cause.** The two copies of the index caught up at different speeds, and a search with a token from the one ahead waited up to 400 ms at the other. The catch-up itself slept for two thirds of the time, and got its shards one after another.
- **Fix.** A search waits only while the region's feed is on schedule. Backlogs travel in step, and use the time that searches leave. [token-waits.md](../token-waits.md) has the measurements. catch-up-1's nodes of two cores were not timed again.
- **Tests.** `TestSearchWaitsOnlyForFeedThatIsOnSchedule`, `TestSlowOrUnloadedShardDoesNotProlongWaits`, `TestShardsOfBacklogAreSentInOrderOfTimestamps`, `TestOnlyBacklogYieldsInView`, `TestBacklogYieldsToSearchesAndCurrentChanges`.
- **Cost.** A feed that is over 160 ms late gives `missing_regions` instead of a slower, complete page.
