# Design journal

One file for each design decision: the problem, every option that was tried, its numbers and the failures. A file describes the code of its time; [docs/](../docs) describes today's.
[bugs/](bugs/README.md) has the bugs that were found.

## The economy

- [The economy's state machine](state-machine.md)
- [The economy's modules](economy-modules.md)
- [Items with a mutable state](item-state.md)
- [The order book](order-book.md)
- [Receipts, debts and external references](payments.md)
- [Mail and trade invitations](mail.md)
- [Accounts and live operations](accounts.md)
- [Flat containers](flat-containers.md)
- [Idempotency keys in bounded memory](idempotency-keys.md)
- [The ledger and its readers](ledger.md)
- [Restrictions on value in escrow](restrictions.md)
- [Deadlines in open time](open-time.md)
- [IDs that a client has rounded](rounded-ids.md)
- [The continuous archive](archive.md)
- [Standbys, and restoring one cell](standbys.md)
- [Identifiers after a restore](restore-identifiers.md)
- [Resumable import](import.md)

## Drops and controls

- [Selling a drop's stock](drop-buckets.md)
- [Who gets a drop's copies](fair-drop.md)
- [Who decides a drop's announcement, controls and closes](drop-controls.md)
- [Requests on a drop that a shard does not have yet](unknown-drops.md)
- [Operator controls](operator-controls.md)

## The engine and time

- [The event loop and its commit rounds](event-loop.md)
- [Splitting the engine](engine-split.md)
- [A fixed or an adaptive commit interval](commit-interval.md)
- [Rounds from the client to the log](aligned-rounds.md)
- [Delivering the outbox](relay.md)
- [Wrong clocks](clocks.md)
- [The cluster version](cluster-version.md)
- [Limiting a hot key, and pacing expiry](hot-keys.md)
- [Beyond capacity](overload.md)
- [Tracing a slow request](tracing.md)
- [What each defense against the three failures gains](defenses.md)

## Replication and storage

- [The Raft log: Pebble or recycled files](raft-log.md)
- [Failure detection without Raft's ticks](failover.md)
- [Replacing a stalled leader within 100 ms](fast-failover.md)
- [Restarting safely with any disk](quarantine.md)
- [Serving while a node is down](demotion.md)
- [One transfer protocol, and the split of `replication`](state-transfer.md)
- [Repairing a replica of an old world](history-transfer.md)
- [A shard that has lost entries](lost-entries.md)
- [Finding damage before it is needed](scrubbing.md)
- [Tuning the store](store-tuning.md)
- [Slow and recovering nodes](slow-nodes.md)
- [Ordering topology changes](topology-changes.md)

## The network

- [Connections between nodes](node-transport.md)
- [Wake-ups and system calls](wake-ups.md)
- [Links that lose packets](lossy-links.md)
- [The shard count of a new region](shard-count.md)
- [Adding a region](added-regions.md)
- [A world of 600 nodes](large-worlds.md)
- [WAN emulator and silent links](wan-emulator.md)

## Reads, search and streams

- [What a read costs](read-cost.md)
- [Encoded responses and packed inventories](encoded-responses.md)
- [Entry nodes](entry-nodes.md)
- [The search index](search-index.md)
- [Partitions of the search index](index-partitions.md)
- [Searches by properties](search-properties.md)
- [Change feeds, leaderboards and watches](change-feeds.md)
- [Where an event stream starts](stream-start.md)
- [The cost of event streams](event-stream-cost.md)
- [One reader of a drop per region](drop-readers.md)
- [A catalog update costs what it changes](catalog-updates.md)

## Clients and callers

- [The batch stream and the Go client](client-stream.md)
- [A third client, and one suite for all](client-conformance.md)
- [Gaps between interfaces](interface-gaps.md)
- [Client tokens](tokens.md)
- [Input guards](input-guards.md)
- [One account per caller](caller-accounts.md)
- [Dividing a node between callers](fair-scheduling.md)
- [Two games that the scenarios do not cover](studio-workloads.md)

## Speed

- [Baseline](baseline.md)
- [The write path against its roofline](write-path.md)
- [The cost of apply](apply-performance.md)
- [Memory per player](memory.md)
- [The Go runtime's overhead at low load](parallelism.md)
- [Background work and tail latency](tails.md)
- [Launch day: a benchmark that uses the product as an integrator does](launch-day.md)
- [Where the time goes](time-breakdown.md)
- [The load generator](load-generator.md)
- [The figures of the first release](first-release-figures.md)

## Checks

- [The deterministic simulator](simulator.md)
- [Checking every answer at full load](history-check.md)
- [Auditing keys and provenance](history-audit.md)
- [An independent check of the promises](promise-check.md)
- [Review of the protocols](protocol-review.md)
- [Mutation testing](mutation-testing.md)
- [CI in concurrent stages](ci-stages.md)
- [What the fixes of cluster version 3 cost, and how they were checked together](version-3-checks.md)
- [How the fixes of cluster version 5 were checked](version-5-checks.md)

## Cluster version 5

- [Ending the calls of an invalid token](open-calls.md)
- [A node whose layout is outdated](outdated-layouts.md)
- [The archive's health](archive-health.md)
- [The cuts of a cell's restore, and a moving shard](cell-restore-cuts.md)
- [Deleted replicas, and shards between two cells](deleted-replicas.md)
- [Hiding an erased player from player tokens](erased-players.md)
- [Bounding the state between two checkpoints](unwritten-state.md)
- [Charging a request what it used](measured-costs.md)
- [One lookup for the keys of all of a player's IDs](keys-of-moved-players.md)
- [Clients probe a node before they rely on it](client-failover.md)
- [Route discovery](route-discovery.md)
- [Searches while a copy of the index is slow or down](search-routing.md)
- [Rounds that lengthen only when CPU time is scarce](spare-cpu-rounds.md)
- [Token waits and the index's catch-up](token-waits.md)
- [Changes of leader in a healthy cell](elections-in-a-healthy-cell.md)
- [A change of the archive's location](archive-location-change.md)
- [Which calls outlast the default timeout](default-timeout.md)
- [Scheduling the reads that services make for a caller](scheduled-service-reads.md)
- [Receipts that leave memory](receipt-eviction.md)
- [Checksums that verify a merge of damaged replicas](history-checksums.md)
