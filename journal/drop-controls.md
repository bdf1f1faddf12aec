# Who decides a drop's announcement, controls and closes

## The problem

Cluster version 3 counted a pause from its decision. Any region could pause and resume, so each shard rebuilt the blocked periods from a history of 128 dated actions, asked every region after
downtime, announced by its own clock and retracted if it had been wrong. That took about 1,000 lines, and eleven wrong answers were still open. Each fix had added a case.

## The decision

Each fact has one owning log ([docs/drops.md](../docs/drops.md)). A control has a version but no date, and a deadline counts its owner's open time. The design had a model of three regions and one auction; the
draws, the confirmations and the upgrade were only reasoned. Building it changed these parts:

| Planned | Built | Why |
| --- | --- | --- |
| A permit from the creator 5 s before the opening | No permit | One dead cell would stop the world's drop. A region that misses a postponement sells at the old time, and the result names it |
| The broadcasting shard counts all acknowledgements, also after its timeout, and then tells the creator | Each shard reports each state that it reaches to the creator | An announcement, a relayed control and the upgrade have no broadcast to count. States only rise and the creator merges before it compares, so one counter for each region is exact |
| A draw's shard never reopens | It reopens in a new round, which only a postponement, a restore and the upgrade start | Without the permit a cut-off region can run its whole window at the old time. Its players would get `drop_closed` at the announced one |
| At the upgrade, remove the hidden auctions without a bid | Keep them, stopped | An operator may have removed one, so recreating them needs state for each auction, and a queued bid needs its auction. The cost is that followup-5 remains for drops from before version 4 |
| A superseded control is broadcast, and every acknowledgement says so | Its decider answers at once | A shard that lacks the prevailing control would apply the old one for a moment |
| The announcement waits 10 s after every gap | Repeated gaps add at most 60 s of service | Otherwise a gap every 10 s hides a drop forever. The limit moves with each gap, or a long second downtime would use it up |
| A hidden drop is `drop_not_found` until the creator announces it | `unavailable` once the announcement is due, for all of that creator's hidden and unused IDs | A final rejection at the published time would use up the buyers' keys. Refusing one ID only would reveal a drop that is about to be cancelled |

**Entropy.** The creator's leader adds 32 bytes from the operating system to the first entry that it builds after applying the last close. An entry consumes them before its own commands and messages, so
every accepted entry of the draw precedes them in some log, also if they were logged for another draw. This costs one commit round, and released verifiers reject the new seeds.
[Version 3's attempts](bugs/backup-9-draw-seed.md) show why no stored secret suffices.

## Checks

`TestRandomControlsAndFaultsKeepDropInvariants` observes an auction or a draw in true time under random controls, cuts, stops, delays and clock steps; half of its schedules upgrade each region at a random moment.
10,000 schedules each of its first and its final generator broke no rule. The ten that failed on the way were errors of the observer, most of which saw two changes of a shard as one.

Of 16 planted defects, its 96 default schedules find 13, and the scripts the other three: no relay, no wait after a gap, and no last round at the upgrade. The first generator missed seven, because it
had no delay within a region, rarely postponed near the opening and upgraded early. The upgrade makes a creator send each drop to every shard once; its cost with thousands of drops is unmeasured.

A model testing real processes then found three wrong answers:

| Wrong answer | Cause | Fix |
| --- | --- | --- |
| A repeated `drop cancel` said that an announced drop was hidden | The repetition was `drop_closed`, which confirmed its region without `drop_announced` | A control whose value is in force is `ok` and broadcast again, and the rejection has the field too |
| A draw was open and unmarked, although a region that was cut off from its creator had closed | The read compared only phases | It compares the control shards' windows too. Another shard's close shows only once it reaches the creator, because a read does not ask every shard |
| A cancellation with the preceding control's version changed no `version` | Only a new control version counted | A new phase counts too |

It also found that a cut-off region's auction can expire unsold at the old time of a postponed drop. That stays, and the docs say so: bidders' shards cache a close as a fact, so the auction cannot reopen,
and deferring its expiry until the creator answers would bring the permit back.

With closes in open time, the simulator's cancellation at a fixed time caught `draw-early-refund` in 1 of 200 seeds. It now waits until the creator has every close, and 16 of 200 do.

The scripted schedules are in `internal/economy/drop/testdata/scripts`.

## Bugs of this cause

Each is fixed from version 4, and has a schedule that names it.

| Bug | Now |
| --- | --- |
| [pause-in-future](bugs/pause-in-future.md), [pause-added-twice](bugs/pause-added-twice.md), [pause-evicted-by-pauses](bugs/pause-evicted-by-pauses.md), [followup-1](bugs/followup-1-concurrent-pause-counts-twice.md) | The extension is the owner's own pause or downtime |
| [pause-ended-twice](bugs/pause-ended-twice.md), [pause-final-at-first-response](bugs/pause-final-at-first-response.md), [switches-3](bugs/switches-3-cancellation-before-outage-end.md) | The auction is open with its remaining time, or refunded by a cancellation. Their tests had expected a sale during downtime |
| [drop-read-precedes-own-purchase](bugs/drop-read-precedes-own-purchase.md) | No shard sells before the creator has announced |
| [sales-4](bugs/sales-4-cancel-names-postponed-regions.md) | The result has `drop_announced`, or names the creator's region |
| Over 64 pauses after an auction's deadline let a later freeze cancel it | Nobody wins during downtime, so the freeze precedes the close and cancels it after any number of pauses |
| `get_drop` showed a draw as closed while a region that had switched trading off behind a cut took entries | It is `stale` from the first close to the last |
| A cut-off region revealed or sold a drop that was postponed or cancelled before its announcement | It has no announcement |
| The auction of a drop that arrived late expired unsold | It is created on arrival, with its whole duration |
