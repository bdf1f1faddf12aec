# limits4-6: bulk erasures and moves stalled other writes

**Found by.** A tester, a model.

**How it showed.** During 2,000 bulk erasures of players with 1,000 items, another player's slowest write took 0.51 s, and during such moves 3.3 s.

**Cause.** A move was charged 1 unit and an erasure 9, so the pacing of bulk work started them all at once. Their timers then took the inventories, which nothing paces.

**Fix.** Both have an estimate of 256 more, and the shard reports the player's number of amounts as [their cost](../measured-costs.md). That corrects the flow's later estimates in both directions.

**Tests.** `TestCommandsReportWorkThatTheirParametersDoNotShow`. The script's slowest write takes 0.08 s, and 0.06 s with moves.

**Cost.** Such a job takes longer while the node has other requests: the script took 25 s instead of 21, and with moves 32 s instead of 22.
