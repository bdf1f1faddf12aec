# restore4-5: a cell that was restored from a disabled archive never got its history

**Found by** a tester, a model: after `archive disable` and `restore --cell`, writes with opaque keys stayed `unavailable`.

**Cause.** The command reads the archive whatever `enabled` says, but the nodes' repair opened only an enabled one.

**Fix.** `enabled` governs only uploads and pruning. A repair reads a disabled archive of its world too, and checks it against the replica's log as before.

**Not fixed.** If the location changes before the history has arrived, the nodes look in the new one. Changing it back lets them continue (by reading).

**Test.** `TestCellThatIsRestoredFromADisabledArchiveGetsItsHistory`.

**Cost.** None.
