# Identifiers after a restore

## Problem

A restored shard continued from the backup's counters. A replayed purchase of a lost sword listing bought the ore that had received
its ID. A test of one restore found eight kinds of number issued twice: listing, serial, drop, drop auction, trade, ledger entry,
player version and lease epoch. A trade's offer version has the same fault: a replayed confirmation commits another offer.

## Options

| Jump | Fails when |
| --- | --- |
| A constant | One backup is restored twice |
| A restore counter in a file beside the backup | The backup is copied or read-only, or an older backup is restored next |
| Random | It must exceed the backup's counter, so each restore uses up half of the remaining 45 bits |
| A rate times the age of the backup | Two backups of one world give overlapping ranges |
| The time on the machine that runs `restore` | That clock is ahead of the cell's |
| **The cell's time at the shard's first entry** | Chosen. It needs only that this is later than the previous world's end |

Every millisecond since 2025 owns a range: 32 IDs of each kind fill 45 bits in 34 years. A rate is not a guarantee while one drop takes
100,000 serials, so a restored shard refuses to run ahead of the present (`id_rate_limited`). Unused time accumulates, so this matters only just after a restore.

The IDs of drop auctions have 31 bits, which is two a second: a drop with 50 auctions waits for 26 s after a restore, and one with 1,000 for 9 minutes. A random
start would avoid the wait, but could collide with auctions in the backup.

Ledger positions (256,000/s), holds and versions are not limited, because messages create them and cannot be refused. A restored shard that averaged more than that until the next restore could repeat ledger positions.

## Details

- Versions and lease epochs skip lazily, at their next change. An unchanged player keeps the version that truly names its state, and a restore rewrites no row.
- The ledger records its gaps. Without them a missing page means "pruned", and the audit could not tell a skip from a loss.
- A region that is added after a restore can have a lost region's shard IDs. The topology says `restored`, and the genesis then starts an epoch. Doing so in every world would need no flag, but would rate-limit every new region.
  Its shards take `RestoredAt` from `KindRegionReady`, because a world that an earlier release restored has it only in its shards.
- After `restore --region`, `RestoredAt` is unchanged, so [the creators' last drop IDs](bugs/U1-drop-serials-after-cell-restore.md) decide which drops get new serials. Before cluster version 5, `createdAt` did.
  Unsold copies also move between regions, so a donation from such a shard has a flag that makes its recipient renew serials, and that later donations pass on.
- Item versions and lease epochs leave a resumed shard with their item or player. So every message has the highest epoch of a resumed shard that its sender knows, and the receiver issues above it.
  A whole restore's epoch is not passed on: every shard has its own, and one cell's fast clock would raise the others' numbers beyond their next restore's.
- Stream cursors still expire: the positions are safe now, but the consumer has seen entries that no longer exist.
