# A retry made a watch's invalid `wait_ms` valid

- **Found by** a model testing the [retry of watches](retried-watch-times-out.md), which caused it. With one node dead, 8 of 30 watches with `wait_ms` 30,005 got the listing instead of `invalid_argument`. Promise SE-13.
- **Cause.** Both clients subtracted the elapsed time before any node had checked the value.
- **Fix.** They send a wait above the limit unchanged.
- **Cost.** None.
- **Tests.** The case "invalid wait" of `TestRetriedWatchSendsItsRemainingWait`, and "a retry does not shorten a wait that a node would refuse".
