# Mutation testing

**Problem.** Fifteen deliberate changes to critical rules passed every test. Coverage does not show such gaps, because the lines run.

| Option | Verdict |
| --- | --- |
| Gremlins 0.6 | Not run. We wanted a random sample and the removal of a call, which is the mutation behind a missing sync |
| A program of our own over `go test -overlay` | Chosen: `tools/mutate`. It copies no tree and changes no source file |

`make mutate PACKAGES=...` swaps operators, disables conditions, and removes statements and calls that return only an error. It skips lines that no test
reaches, and runs the tests with `-short`, so tests on real processes kill nothing. A timeout counts as detected. The sample depends on the seed and on the code.

## The fifteen changes

| Change | Test that fails |
| --- | --- |
| `retention.idempotency_keys` is ignored | `TestKeysAreRetainedAsLongAsTheCatalogSays` |
| The archive is pruned 16 times too early | `TestClosedObjectsAreReadableForTheLongerRetention` |
| Transfers have no outbox limit | `TestBacklogToUnreachableRegionDoesNotRefuseLocalWrites` |
| The mint limit ignores a repeated asset | `TestBalanceLimitCountsEveryAmountOfARepeatedAsset` |
| The trading switch skips `confirm_trade` or `buy_drop` | `TestTradingSwitchBlocksEveryTradingOperation` |
| A bucket ignores pause and close | `TestBucketAndAuctionObeyPauseAndClose` |
| An auction's shard ignores pause and close | The same |
| An expired trade accepts requests until its timer fires | `TestExpiredTradeAcceptsNoRequestBeforeItsTimerFires` |
| The durable index is read after the flush | `TestCheckpointIndexIsDurable` |
| The old generation is deleted before the snapshot's record is durable | `TestPowerLossDuringSnapshotSwitchKeepsAcknowledgedEntries` |
| The log is recycled before the snapshot's record is durable | The same |
| A retired generation is scanned | `TestReaderFailsAfterSnapshotReplacesItsData` |
| A backup's cut ignores an acknowledgement's timestamp | `TestNoCutSeparatesACreditFromItsAcknowledgement` |
| A backup's cut captures a shard that is past it | `TestShardThatIsPastTheCutIsNotCaptured` |
| Backup files are not synced | `TestBackupIsEitherDurableOrAbsent`, `TestShardFileIsDurableAndDescribed` |

Before those tests, the golden replay alone detected the changes to the trading switch and the expired trade. It says only that a hash differs, and only in version 1.

## Counts

| Package | Run | Mutants | Uncovered | Sampled | Detected | Survived | Invalid |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `platform/storage/wal` | First | 131 | 1 | 120 | 88 | 32 | 0 |
| | With new tests, and the code of cluster versions | 147 | 2 | 120 | 100 | 20 | 0 |
| `platform/storage` | First | 166 | 14 | 120 | 78 | 40 | 2 |
| | With new tests, on the first half of that sample | 166 | 14 | 60 | 45 | 13 | 2 |
| `operator/backup` | First | 52 | 18 | 34 | 23 | 10 | 1 |
| | With new tests | 52 | 17 | 35 | 29 | 5 | 1 |
| `economy/outbox`, `position.go` | First | 29 | 1 | 28 | 23 | 5 | 0 |
| | With new tests | 29 | 0 | 29 | 27 | 2 | 0 |
| `engine/replication`: quarantine, membership, log, checkpoints, recovery | First | 1,003 | 33 | 220 | 160 | 60 | 0 |
| | With most new tests, on another sample | 1,005 | 30 | 220 | 172 | 45 | 3 |
| `engine/replication`: elections, leadership, host, codecs | First | 618 | 36 | 70 | 47 | 23 | 0 |
| `economy/drop` | First; tests for six of the survivors followed | 749 | 23 | 90 | 71 | 14 | 5 |
| `economy/ledger`, `gap.go` | First | 26 | 0 | 26 | 24 | 2 | 0 |
| `economy`, without prefetching | First | 439 | 28 | 90 | 82 | 8 | 0 |
| `economy`: `archive.go`, `keys.go`, `lost_entries.go` | First | 76 | 0 | 40 | 35 | 5 | 0 |
| `economy/idempotency` | First | 460 | 63 | 70 | 60 | 10 | 0 |
| `economy/ledger` | First | 381 | 17 | 45 | 42 | 3 | 0 |
| `economy/outbox` | First | 271 | 8 | 40 | 33 | 7 | 0 |
| `economy/records` | First | 98 | 3 | 30 | 21 | 9 | 0 |
| `economy/message` | First | 87 | 4 | 30 | 24 | 6 | 0 |
| `economy/objectid` | First | 14 | 1 | 13 | 12 | 1 | 0 |
| `economy/apply` | First | 47 | 4 | 25 | 22 | 3 | 0 |
| `economy/market`: `auction.go`, `blocking.go`, `sale.go` | First | 229 | 0 | 40 | 36 | 4 | 0 |
| `economy/holds` | First | 121 | 1 | 25 | 22 | 3 | 0 |
| `economy/inventory` | First | 100 | 4 | 25 | 21 | 4 | 0 |
| `economy/drop` | First | 749 | 19 | 50 | 45 | 5 | 0 |
| `economy/holdings` | First | 399 | 18 | 30 | 25 | 5 | 0 |
| `base/hlc` | First | 56 | 4 | 40 | 34 | 5 | 1 |

The economy's packages ran with their own tests and those of `internal/economy`, and were not sampled again after the new tests. `trade`, `settings` and `command` have no counts yet.
Two survivors [got their tests later](bugs/K73-holdings-mutants.md): the order of the accounts that `holdings/restrictions.go` sorts, and a claim that skips stacks without headroom.
Those of `drop` are in [bugs/K73-drop-mutants.md](bugs/K73-drop-mutants.md).

## Gaps that mattered

- **Log.** Nothing checked that a recycled segment is renamed or reused, so a log that grew forever passed. Nor that `Open` syncs the directory, that a
  segment shorter than its header is refused, or that a closed log starts no segment.
- **Store.** The corruption marker could go unsynced, a second corruption could reuse `corrupt-1`, a table that a compaction had deleted could count as
  corruption, and files could stay open across a rebuild.
- **Replication.** Nothing checked that unused generations are deleted at a start, that a snapshot gets a generation that no log record names, or that a
  chunk from another transfer, term or replica is ignored. Nor that a lost replica's report is believed only under a known topology, that a delayed
  report is ignored, that an idle replica with an old store is discarded, that a read on an idle shard is confirmed, that a handover times out, or that
  a sender closes its store snapshot. One of the new tests found a fault: after a partition, a replica was ready for up to 500 ms however far behind it was.
- **Idempotency keys.** A key that left memory because of the number of keys, not its age, could count as new and execute twice. The model test never had enough keys.
  Nothing checked that the key counts survive a restart, that a malformed page is refused, or that a compensation's key is found on disk.
- **Messages.** A read of the outbox could skip the message at a page's end and renumber the next. A settlement could lack its version and epoch, and the decoders could accept any kind, lane or trailing byte.
- **Restore.** A restored shard could reuse ledger entry and hold IDs, or stay at version 1.
- **Checkpoints.** A step could write any number of rows, and archived records could stay in memory forever.
- **Market.** Only the sum of a listing's fees was checked. An outage during the sweep of another could miss auctions, a late reschedule could meet a closed auction, and an outbid player could still list the bid.
- **Backup.** A shard file could go unsynced, the manifest's size and record count could be zero, and a damaged length could allocate any amount.

The survivors that remain are mostly tuning (filters, block sizes, pacing), log lines, closes and equivalent boundaries. The comparison of a blob
file's size with the manifest survives because the check of its footer finds the same damage. The backup's uncovered mutants are not measured: `Create` and
the restore are tested on real processes.

## A rule that another rule hides

A sender takes over the timestamp of an acknowledgement, so that no cut has the acknowledgement without the credit. The first two tests of that rule
passed without it. Pings between cells carry a timestamp too, and behind a gateway an acknowledgement waits for a ping. The test now uses a world without gateways.
