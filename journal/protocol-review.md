# Review of the protocols

Random faults had found nothing in the first release, and scripted schedules had found nine violations. So a model that wrote none of the code read the
changes since that release for their assumptions, and scripted the schedule that breaks each. Every test below failed before its fix.

## Defects

| Assumption | Schedule | Result | Test |
| --- | --- | --- | --- |
| A waiter may have its key's final result | A service repeats a player's pending bid, which is then rejected | The service got `rejected`, and its retry executed (G4) | `TestServiceDoesNotGetTheRejectionOfPlayersPendingWrite` |
| The code tells whether another copy of a call can execute | A receipt waits at a paused leader, and its second copy meets a freeze | `error`, and then the first copy minted. It is now `unknown` | `TestBlockedReceiptWithCopyInFlightIsReportedAsUnknown` |
| A shard's time never decreases | A purchase or a draw's settlement under a wrong date, then `clock accept` | They waited for that date, and the purchase blocked its region's queue (G2) | `TestPurchaseQueuedUnderWrongDateIsServedAfterCorrection`, `TestDrawSettlementBegunUnderWrongDateEndsAfterCorrection` |
| A shard's time advances | A cell follows a step back of 3 minutes | No purchase or refund until the clocks had caught up | `TestDropIsServedWhileTimeStandsStill` |
| Each pause has been noted in its auctions | Pause, finalize, resume | The auction closed at its resumption | `TestPauseThatSpansUpgradeIsAddedFromThen` |
| Every shard passes from version 1 to 2 in an entry | Restore a backup of version 1 | The restore set the version, so no step of the upgrade ran, and a frozen player's trade committed | `TestFreezeOfVersion1HoldsEscrowAfterUpgradeOrRestore` |

A wrong guess: the first test passed with `bid_too_low`, although the retry had executed again. A rejection by a fact repeats the fact's timestamp. It takes a rejection that ends, such as a freeze.

## Allowances of the checks

`TestUncertaintyExcusesOnlyWhatItCanCause` has the three that were narrowed.

| Allowance | Verdict |
| --- | --- |
| Any subset of the transfers of an asset that was ever bound may have returned | Narrowed: not within one shard, and not after a confirmed end of the last binding |
| A blocked receipt with an unknown attempt leaves its player undetermined | Narrowed: the inventory has the receipt once or not at all. Only unique items leave it undetermined |
| Any trading switch in the run excuses every late bid | Narrowed: a bid must precede the final `closes_at` |
| Answers that overlap a freeze say nothing about it | Justified: the freeze is in force before it gets its version. Earlier and later answers are still checked |
| `FuzzApplyCommand` skips unknown operations | Justified: the engine refuses them before the log |
| `FuzzReceive` accepts a stop at an invalid or unknown message | Justified: peers are trusted, and skipping a message would lose its value |

## Read without a finding

History transfer and the archived log were read, not scripted: a reader without all history fails instead of reporting absence, a generation of keys
comes from one source, deletions leave the missing ranges in the same write, and a report of complete history cannot outlast a later snapshot.

## Open

- A service's UUIDv7 key that a player has used first expires with the player's record, even if the service's write was decided later. It gets `key_expired`, and never executes again.
- A region that misses a draw's postponement during a cut takes entries at the old time, and none in the new window.
- While a shard's time stands still, a region that was within its 2 s keeps its share, and a broadcast to a silent region does not time out.
- The checker excuses every `drop_not_found` of a drop with an announcement time that was later rescheduled, closed or cancelled.
