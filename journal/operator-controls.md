# Operator controls

Six faults had one theme: an operator's action, or its absence, was not what the answer said.

## Who has applied a broadcast

A broadcast skipped the regions that its entry saw as unreachable and answered a plain `ok`. If a region failed a moment later, it stayed `pending`
for the whole outage.

| Option | Result |
| --- | --- |
| Name the entry's unreachable regions | Misses a cut that is not detected yet, and a region that answers pings while one shard has no leader |
| Complete when a later entry sees the region as unreachable | An idle shard proposes no entry, and the leaderless shard is still missed |
| Count acknowledgements by region, with a 5 s timer (chosen) | Covers all three. The count outlives the hold, because a settlement for an unknown hold means lost entries and stops the shard |

A node could execute a switch without a player in its own region when the first is down. But a key belongs to a player, so without a `control_version` a retry after the heal would
execute again in the first region, and undo a later change. The API therefore keeps its default, and the tools choose: they ask account 0 of every region for
the key, which finds both the regions that answer and an earlier execution. A catalog update stays with one shard, because two could give one asset ID two meanings.

## Repeating a control

The tools repeat a control in each region that has not confirmed it. In version 3 the last execution wins, so every repetition could undo a later action. The command line guarded against that with
a start key and `not_after`, and the console's page with reused keys, clock readings and records that tabs took over from each other. The page's version had 428 lines and most of the console's 34 bug files.

| Option | Result |
| --- | --- |
| The shard chooses the version, and a retry carries it | The first response may be lost |
| The tool chooses it, and the key is the version plus random bytes | One key with two values gets `key_conflict` in only one region; another would have one version with two values |
| The key is the version plus a digest of the operation (chosen) | The tool checks it without any region. Two operators who get the same key have sent the same action |
| A retry returns the recorded result | It says "Done" after a later action has reversed it |
| A retry that finds its key executes the same version under a new key (chosen) | It reports the present, and adds a row to the trail |
| The version also exceeds the nodes' timestamps | Not built: one region's fast clocks would get the action rejected in the others |

`TestConfirmedRegionsKeepTheLatestAction` runs 2,000 random schedules of partitions, lost responses, delayed requests and retries against a model of one switch.
It found no violation. The rule does not order two operators on opposite sides of a cut, who cannot read each other's versions: their clocks do.

A tester broke the merging of results: the creator's `drop_closed` confirmed its region but has no `drop_announced`, so a repeated cancellation said that an announced drop never was.
The tools now read the drop there, or leave that region unconfirmed (`TestRepeatedCancellationSaysWhetherTheCreatorHadAnnounced`).

A freeze has one owner and no version, and neither has a control of version 3. A later action abandons their keys with `abandon_key` first, and is "Not final" if that fails.
This replaces the page's wait for `not_after`, which had three bugs under wrong clocks. Its price is in version 3 only: "Not final" lasts until the earlier write's region answers.
There the first attempt now has `not_after` too, so that the tools can go on to the next region after an unknown outcome. Repetitions are concurrent, because each may wait 5 s for its acknowledgements.

## The console's stored keys

`localStorage` has no transactions, and `confirm()` blocks the tasks that refresh it. Five bugs came from that, and their fix rested on Chromium's scheduling. The page now uses IndexedDB and a `dialog` element.
Each write in flight is one row. A submission first marks itself as its setting's latest, then gets its key, and stores that only if it is still the latest. So a later submission either knows its key or keeps it from being sent.

The tests of the page's protocol, which the console's bug files name, moved with it:

| Subject | Now in |
| --- | --- |
| Refusals, pending and stopped regions, the next region | `TestControlGoesToEveryRegionThatMayLackIt`, in both versions |
| `confirmation_deadline` | `TestRepetitionAfterAnnouncementStaysUnconfirmed` |
| Expiry by clocks, and `key_conflict` as a fence | Gone with those mechanisms. Their outcome, that no earlier write undoes a later one unreported: `TestEarlierKeyWithoutVersionIsAbandonedFirstOrReported`, `TestSwitchReachesBothSidesOfACutAndOutlastsADelayedOne`, `controls.test.js` |
| Tabs, dialogs, Retry and Forget | `open_writes.test.js` |

## Blocked time

Moving every auction's deadline in the entry of the switch would publish all of them at once. Instead a shard sums its outages, an auction remembers how much of
the sum it has, and a timer brings eight up to date per firing. The sweep's sorted IDs are only a cache, so a replica that restarts takes the same steps.

Adding the time so far whenever a timer fires fails for an auction with 1 ms left: it fires every millisecond. A blocked auction has no timer at all, which is
part of its record, since the number of timers per entry is replicated behaviour. Adding a minute at a time, as a paused drop did, closes at an arbitrary
moment after the resumption.

Only the listing's own shard counts. A bidder whose region learns of the switch earlier or later gains or loses that difference.

## Fees

100 units at 19 with a 5% fee:

| Rule | One purchase | 100 purchases | 100 listings |
| --- | --- | --- | --- |
| Each sale, rounded down (before) | 95 | 0 | 0 |
| A listing's sales so far, rounded down | 95 | 95 | 0 |
| A remainder per seller and currency | 95 | 95 | 95, or 0 with 100 sellers; a new record per seller |
| A listing's sales so far, rounded up (chosen) | 95 | 95 | 100; no new state |

The deposit still rounds down: rounding it up would stop a player without funds from listing anything.

Price history divided a saturated turnover by a true quantity, so two sales at 2^63 - 1 had a mean of half their minimum. The sums now carry.

## Compensations

Searching the player's ledger for an earlier correction is a disk lookup, which two commands of one entry both pass. So the state has a row per corrected
entry. The search remains for entries from before cluster version 2, whose corrections have no row.

## The trail

The ledger is the wrong home: it is pruned, scattered by player, and written before the decision. Rows in memory would be simple, but an import is a million
grants. The trail is therefore history on disk, with a count and a sum of hashes in the state, so that one replica or a backup can be checked alone. History is
written once, so an action is state until it is decided.

The command carries the client's own request. Translating commands back would need code for every operation, and would lose the key's text.

The load generator used the operator's token, so its loot would have filled the trail. A new profile has a game server's token for it.

## Catalog updates

The keys that a file omits travel in the command, one byte per asset, outside the fingerprint: otherwise a retry across the upgrade would be a `key_conflict`.
A result has no room for a list of changes, so the receiving node explains the shard's refusal from its own catalog.

A model that tested the release closed a drop that another operator had cancelled behind a cut, and got a plain `ok`: `drop_closed` still counted as a confirmation, as in version 3. From version 4 it means that another value prevails, so the result names that region and warns.
