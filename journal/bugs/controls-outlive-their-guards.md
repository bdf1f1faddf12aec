# operator-2: ways remained for a control to undo a later one

**Found by** a model reading the fix of [K12](K12-tools-6-control-executes-twice.md), and a model testing the operator's tools, which showed the second and the last on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `drop pause` with `not_after`, in a region that lacked the drop, became `pending` | The shard sent it to the drop's creator, where the deadline did not apply | A shard that lacks the drop refuses a change of phase that has `not_after` | `TestPauseWithADeadlineDoesNotWaitForTheDropsCreator` |
| With nearly full disks, the record that tells a retry of the first attempt got `overloaded`, although a switch executes then | That record is an `abandon_key`, which is no operator's operation | `abandon_key` under account 0 may use the disk's reserve | `TestCellWithNearlyFullDisksAbandonsAnOperatorsKey` |
| An overloaded node could shed that record too | The same | Load shedding counts it as an operator's action | `TestAbandonmentUnderAccountZeroIsNotShed` |
| In cluster version 1 no region had that record, and the retry executed again | That version has no `abandon_key` | There it is an unfreeze with an impossible `expected_version`, which is always rejected | `TestEveryVersionRecordsAKeyAsARejection` |

**Cost.** A region that lacks a drop stays among the `unconfirmed_regions` until it has the drop.
