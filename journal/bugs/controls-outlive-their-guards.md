# Two ways remained for a control to undo a later one

**Found by** a model reading the fix of [K12](K12-tools-6-control-executes-twice.md). Both were reproduced in tests.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `drop pause` with `not_after`, in a region that lacked the drop, became `pending` | The shard sent it to the drop's creator, where the deadline did not apply | A shard that lacks the drop refuses a change of phase that has `not_after` | `TestPauseWithADeadlineDoesNotWaitForTheDropsCreator` |
| With nearly full disks, the record that tells a retry of the first attempt got `overloaded`, although a switch executes then | That record is an `abandon_key`, which is no operator's operation | `abandon_key` under account 0 may use the disk's reserve | `TestCellWithNearlyFullDisksAbandonsAnOperatorsKey` |

**Cost.** Such a region stays among the `unconfirmed_regions` until it has the drop.
