# Charging a request what it used

**Problem.** Three testers' scripts stalled a node or a cell with one player's token, within 20 requests a second: [searches](bugs/limits4-8-name-searches-block-searches.md), [claims](bugs/limits4-4-claims-scan-all-stacks.md) and
[streams](bugs/limits4-3-resuming-streams-stall-others.md). Each has its own fix. But a player's rate counted requests, and the scheduler bounds only concurrent estimates, so the next costly request would do the same.

**Where a cost was lost.**

| Request | Before | Now |
| --- | --- | --- |
| A write | Its bytes | The greater of that and its ledger entries, bytes of state and skipped rows |
| A page of the ledger with a filter | Its response, which may be empty after 256 pages | The greater of that and what it has read from the store |
| A forwarded call or a relayed search | Its estimate, or half | What the other node reports, from cluster version 5 |
| A search | At most 16 times its estimate | At most 16 times its last charge, so repeated ones reach their cost |
| A postponed read | Its last attempt | All attempts |
| A call that its caller has abandoned | Nothing | Its cost, against a player's rate |
| A page of the catalog | Nothing, for up to 4 MiB and more | A scan, by its size, which is at most about 1 MiB |
| The pages that a player's stream reads for `after_versions` | Nothing | They wait for the player's rate |

**Options for writes.**

- A worst-case estimate, 1,000 units for a claim. Only about four of a game server's claims would then run at once, and most claims move little. Not built.
- The time of each command. It needs two readings of the clock per command, and the engine's simulation has no real time. Not built.
- Counters that apply already keeps. Chosen. Costs under 32 units are not reported, so ordinary traffic keeps the estimates that the pools were tuned with.

A measured cost comes too late for the first requests of a job, so an erasure and a move also have a high estimate, which the first results correct.

**Options for players.** Taking the excess from the bucket of requests would refuse a player at its full rate after one slow search. So work has a bucket of its own: 10,000 units a second, a tenth of a processor, in bursts of 2 s.
A burst of 5 s was tried first. It is per node, so it let one player put over a second of claims into one shard at once.
One request takes at most a second of it, because a search's time includes waits for a processor. Read-only tokens have no rate; the corrected estimates slow them.

The sizes of the units come from the existing estimates and from reading, and were not calibrated against CPU time.

**Still charged by an estimate.** A read-only token's `after_versions`, which only the leader's queue of scans bounds. An item's history, for which a shard that the item has left reads all of its entries there.

**What a player can still do.** A cost is known only afterwards, so its first 16 requests on each node all run. On a machine with a load average of 200, at scale 0.01, 200 `name_searches` raised the bystanders' p99 to 0.30 s
for one second, and 200 `claims` of 50,000 stacks to 0.37 s. No other second was above 0.09 s. The limit then spread the searches over 16 s and the claims over 8 s. That is one run; an earlier one, at a load of 290, was invalid and showed 2.6 s.
