# operator12-5: a restore ignored the marker of a retired location

- **Found by** a tester, a model, on real processes.
- **How it showed.** With a copy of the earlier `archive.toml`, it exited with 0 and omitted all writes since the change.
- **Cause.** Only the nodes read the marker, and `archive disable` left none.
- **Fix.** A restore there needs `--time`, a cell's restore refuses, and `archive show` says so. See [the decision](../archive-location-change.md).
- **Test.** `TestRestoresFollowAChangeOfTheLocationAndTheKey`, `TestUnreadablePredecessorMattersOnlyUntilItsReplacement`.
- **Cost.** A whole restore from a disabled archive needs `--time`, which the error names.
