# engine-1: `get_drop` showed `open` after a cancellation, close or pause

- **Found by** a model testing the core, on real processes: 6 of 6 reads with one cut link, and 3 of 3 for one link delay without a fault. Promises G6-1 and BR-12. Release 7db0073 has it too.
- **Symptom.** Oceania cancelled a drop while it was cut off from the creator. A buyer in Europe got `drop_closed`, and then read the drop as `open` with no `stale` mark.
- **Cause.** The answer is the creator's view. It was compared with the buckets' only for sales, and for an end that they lacked. A draw asked no other region at all.
- **Fix.** Each shard's view has its phase. The read [asks the other shards](reader-3-control-of-another-shard.md), waits up to 750 ms for all phases to agree, and is otherwise `stale`. A silent region marks it too, because that region can still cancel a drop that has ended.
  The views' `state` cannot serve instead: a bucket that has sold the whole stock shows `sold_out`, whatever its phase.
- **Cost.** One field between nodes, `shard_phase`, from cluster version 3. A read of a draw, or of a drop without unsold copies, takes a round trip to the farthest region. Every drop that is not cancelled is `stale` during a cut.
- Before version 3 the views lacked the field. **Ended** in cluster version 4's release: [an older world no longer serves](../cluster-version.md#versions-1-and-2-no-longer-serve).
- **Tests.** `TestGetDropShowsAControlOfAnotherRegionOrIsStale`.
