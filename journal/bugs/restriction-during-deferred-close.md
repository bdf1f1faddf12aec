# A freeze or a binding after `closes_at` changed the result of an auction

- **Found by** a model testing the economy's rules on real processes. Promises BR-11, G5-1 and EC-9.
- **Symptom.** One region is cut off, and another is paused for 1.5 s. Freezing the winner or the seller, or binding the item, 2 s after `closes_at` cancelled an auction that had been won.
  An unfreeze then sold to a bidder who was frozen at `closes_at`.
- **Cause.** After downtime a shard defers closes for up to 10 s, and `isCloseRestricted` read the state at the end of that wait.
- **The same mistake elsewhere**, found by reading and shown in tests of the state machine:
  - A listing behind a backlog of timers was judged likewise, also one with a fixed price, whose deposit was refunded instead of sunk.
  - `remove_listing` cancelled a drop's deferred auction after its `closes_at`. It now gets `listing_suspended`, as on a player's. A model also showed this on real processes, and that case passes.
  - Draws and the expiry of trades consult no restriction.
- **Fix.** From cluster version 3 each shard stores its latest changes of freezes and bindings, and a close ignores those that were decided after the listing's time ran out.
  A setting's message has the timestamp of its decision, also when it is relayed, so a freeze from before `closes_at` that arrives during the wait still counts.
  That timestamp is limited to the time of arrival, and the stored times follow a cell time that is set back.
- **Rejected designs.** Storing the result when the auction becomes due fails if a missed outage moves the deadline to another past time. Comparing with `closes_at` itself fails because
  an outage during the wait also moves that of an overdue auction; `computeDueTime` takes such periods out. Using the time of arrival would ignore a freeze that was decided in time.
- **Cost.** One more record per shard, a timestamp in each setting's message, and a visit of every open listing per 256 changes, to prune the record.
  For a change from another region that arrives between the deadline and the settlement, the order is only as exact as the two regions' clocks.
- **Regressions.** [restriction-dated-by-timestamp](restriction-dated-by-timestamp.md), after which the message has a cell time, and [restriction-history-scan](restriction-history-scan.md).
- **EC-10.** An auction that was won before a binding is delivered after it, like the paid goods of economy-4. Cancelling it instead is this bug, which breaks G5-1.
- **Tests.** `internal/economy/restriction_deadline_test.go`, starting with `TestRestrictionAfterDeadlineDoesNotAffectDeferredClose`. The four real-process variants pass.
