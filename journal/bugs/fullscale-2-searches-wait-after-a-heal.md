# fullscale-2, catch-up-1: searches missed 150 ms for up to 27 s after a heal

- **Found by** a tester, a model, at the full scale. Searches had a p99 of about 420 ms.
- **Cause.** The two copies of the index caught up at different speeds, and a search with a token from the one ahead waited up to 400 ms at the other. The catch-up itself slept for two thirds of the time, and got its shards one after another.
- **Fix.** A search does not wait for a feed that is behind the cell's time and over 0.5 s behind the token. Backlogs travel in step, and use the time that searches leave. [token-waits.md](../token-waits.md) has the measurements. catch-up-1's nodes of two cores were not timed again.
- **Tests.** `TestSearchDoesNotWaitForFeedThatIsCutOffOrCatchingUp`, `TestShardsOfBacklogAreSentInOrderOfTimestamps`, `TestOnlyBacklogYieldsInView`, `TestBacklogYieldsToSearchesAndCurrentChanges`.
- **Cost.** In the last second of a catch-up, a search may get `missing_regions` instead of a slower, complete page.
