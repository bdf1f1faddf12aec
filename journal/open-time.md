# Deadlines in open time

## The problem

Cluster version 3 promised that a trading outage, freeze or binding counts from its decision. A cut hides a decision, and any region can make one. So each shard kept 128 dated changes of the switch, asked every region after
downtime, deferred its closes, and dated what it had missed by other regions' clocks. About twenty fixes each added a case, and most caused the next bug. Five wrong answers stayed open, two of them with a proof that no fix exists:
behind a cut, a shard has the same messages in two runs that need different results.

## The decision

A deadline counts the time for which its owner accepts requests, which that shard's log alone decides ([docs/listings.md](../docs/listings.md#deadlines)). A control has a version but no date.
[drop-controls.md](drop-controls.md) applies this to drops. Version 3's rules stay for replay, in `market/*_version3.go`.

| Option | Verdict |
| --- | --- |
| Date a missed change by the age of its timestamp (version 3) | Wrong after any step of the fastest clocks: an outage of 10 s added 5, 10 or 20 s, for a step of 15 s after, before or during it |
| Also keep the distance between "off" and "on" | Built: 10, 10 and 25 s. It cured one case and worsened another |
| Date it by a measured offset between cells | Built and [reverted](bugs/measured-offsets-reverted.md): a region that restarted with clocks 20 s slow got 2 or 15.7 s for an outage of 10 s |
| Add every ended outage of a pending request | Built: 2 of 3,000 seeds then merged separate outages |
| Extend only the deadlines near a gap | A region that is down during an hour without trading would take that hour from longer auctions |
| A gap from 3 s instead of 1 s | An auction would sell although its cancellation had arrived during 2.5 s without a leader |
| A grace period without a limit | A gap every 10 s keeps an auction open forever |
| Open time, with a grace period of 10 s, renewed for at most 60 s | Chosen. Version 5 [keeps that limit only for draws](bugs/G5-grace-period-ends-after-a-minute.md) |

Building it changed these parts of the plan:

| Planned | Built | Why |
| --- | --- | --- |
| A listing's timer fires at its old `closes_at`, and publishes the new one | Deadlines have their own heap, in open time, and only the sweep and writes publish | After a long gap every timer is overdue. They would fire at up to 51,200 a second, ahead of the shard's other timers |
| A drop has its own cutoff and grace period | A drop has a stopwatch of the shard's open time | No entry has to visit the drops. A deadline that passed in a grace period before a pause is due right after the resumption |
| `closes_at` is the deadline plus the stopped time | It includes the grace period | Otherwise an open listing shows a time in the past for 10 s |
| A fixed-price listing stores a baseline at the upgrade | The open time starts equal to the cell time | The upgrade rewrites no such record |
| Only gaps and the switch stop the time | An entry's mark also stops it while nearly full disks refuse all writes | Such a shard keeps logging. On real processes an auction sold for 10 while a bid of 500 was refused for 20 s. Marking each entry as a gap would rebuild the sweep's queues in each |
| Equal versions are ordered by their writer | Among callers' versions, "off" prevails | Executing one of two tied controls again through another shard would have undone the other |

## What a gap publishes

`go test ./internal/service/derived -run '^$' -bench Gap -benchtime 1x`: one shard with 500,000 listings that close within a day, in rounds of 5 ms, whose changes go straight to one index.
One run on 32 shared cores at a load of about 60, so the times, which are wall times of one goroutine, are upper bounds.

| Event | Auctions | Changes | Most a second | Duration | Worst entry | Shard's CPU | Index's CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A gap of 30 s | None | 0 | 0 | | 91 ms | 0.09 s | 0 |
| | 20% | 99,956 | 2,000 | 50 s | 103 ms | 0.46 s | 0.52 s |
| | All | 500,000 | 2,000 | 250 s | 100 ms | 2.2 s | 3.4 s |
| A gap of 30 days | None | 500,000 | 2,000 | 250 s | 184 ms | 2.6 s | 6.1 s |
| | All | 500,000 | 2,000 | 250 s | 72 ms | 2.9 s | 6.4 s |
| Trading off for 1 s | None | 0 | 0 | | 88 ms | 0.09 s | 0 |
| | 20% | 99,956 | 32,000 | 4 s | 56 ms | 0.41 s | 0.44 s |
| | All | 500,000 | 32,000 | 16 s | 53 ms | 2.1 s | 3.2 s |
| The upgrade | Any | 0 | 0 | | 169 to 258 ms | The same | 0 |

A sweep after a gap costs each index at most 2.6% of a core per shard, and one after "trading on" 20%. After a short gap the fixed-price listings follow one by one over the next day, which the table omits.
The worst entry is the one scan that builds the sweep's queues, and a replica repeats it after a restart. It grows with the shard's listings; the full scale has 3M on all shards together.
With over 160,000 auctions on a shard, "trading on" is in force at once, but its region is unconfirmed after the 5 s.

## Checks

`TestRandomFaultsGiveEveryListingExactlyItsOpenTime` follows one shard in true time under downtime, cuts, clock steps, switches, freezes and bindings. 300 seeds broke no invariant.
Its 12 default seeds find each of six planted defects: no limit on the grace period (2 seeds), restrictions dated by the open time instead of the cutoff (7), counting the time while trading is off (11), no sweep after a gap (11),
no grace period (12) and counting gaps (12). The scripted schedules are in `internal/economy/market/testdata/scripts`.

The history checker cannot know when a shard had a gap. The audit tells it which shards have had one, and it requires exact deadlines only of the others.

## Bugs of this cause

Open in version 3, and decided by the new rules:

| Bug | In version 3 | Now |
| --- | --- | --- |
| outage-misdated-by-clock-step | Another region's step changed the extension | It is the downtime, 30 s, with or without the step |
| outage-misdated-by-timestamp-lead | With a fast region down, an outage of 18 s ago seemed 9 s old, and an auction with time left was sold | It stays open |
| outage-ended-twice | Two regions' "on" gave 41 s instead of 13 | 41 s is right: bids were refused for 30 s of downtime and 11 s of outage |
| restriction-dated-by-deciding-region | A freeze was misdated by the difference of two cells' times | The auction outlasts the downtime, and ends by the freeze that is then in force |
| economy-4 | Paid goods arrived although they were bound in transit | Specified. Returning them breaks the swap, the payment may be spent, and holding the payment makes a confirmed sale reversible |
| Many missed outages | 100 outages of 21 s in all added 13 s, because the history had 128 changes | A counter forgets nothing |
| K13, for listings | A date that was a month late closed every listing | That step is a gap |
| A fixed-price listing expired while trading was off | Its deposit was sunk | Its time stops |
| A keyed switch executed again in another region | It undid a later one | `control_version` |

Fixed within version 3, whose tests are in `internal/economy/*_version3_test.go`:

| Bug | What was wrong | The fix, and what it caused |
| --- | --- | --- |
| draws-3 | A region that was down during "trading off" sold at its restart | It asks every region, and defers its closes. This began the series |
| handover-1 to handover-3 | It took other regions' own outages, so a bid won 14 s after the close | The history of the switch's changes |
| outage-end-after-timeout | The timeout added all the downtime: 43 s instead of 16 | It adds only ended outages, which caused switches-1 |
| switches-1 | A closed draw waited for an outage's end | Pending time counts only before a close |
| outages-1 to outages-5 | A missed outage was not counted while a third region was silent | Answered downtimes are kept, which caused outages-6 and outage-added-twice |
| outages-6 | A second downtime merged two outages, in 1 of 3,000 seeds | Every message of the switch has its sender's history |
| outage-added-twice | 64 pauses evicted a counted outage, which was added again | An added outage leaves the answered downtimes |
| outage-added-late | After two downtimes and a cut, an auction gained 8 s instead of 18 | A local "on" adds the pending outages |
| outage-before-arrival-of-drop | A late drop got 7.8 s of an outage of 10 s | It asks too |
| outage-misdated-by-own-slow-clocks | A regression of the measured offset | Reverted with it |
| pauses-1, pauses-2, action-decided-without-outage | A drop's control overtook a missed outage, and sold an auction with 17 s left | A control no longer ends the wait |
| auditor-2 | An outage after the deadline moved the final `closes_at` | Reads omit that part |
| restriction-during-deferred-close | A freeze 2 s after the deadline cancelled a won auction | A history of restrictions, which version 4 keeps, dated by the cutoff |
| restriction-dated-by-timestamp | A third region's fast clocks made a close ignore an earlier freeze | The sender's cell time |
| restriction-history-scan | 40,000 bindings stalled a shard with overdue listings for 2,816 ms | An index by subject: 282 ms |
| sweep-of-deferred-auctions | A replica that rebuilt the sweep's cache diverged | The cache is only a superset of what a step checks again. Version 4's is too |
| switch-confirmed-before-sweep | "Trading on" was confirmed up to 350 ms before the auctions showed it | The acknowledgement waits for the sweep, as it still does |

Open time runs while a shard refuses writes one by one, because one hot key would otherwise extend every listing of its shard. [Only that auction is prolonged](bugs/defaults-4-auction-closes-while-bids-are-refused.md).
