# A slow node kept its shards beside peers on slightly slower hosts

- **Found by** a tester, a model, before the release.
- **How it showed.** Two hosts withheld 9% to 14%, so the third node led all six shards. With 50 ms added to its links it was `slow`, and kept them: a median of 210 ms instead of 7.
- **Cause.** A `slow` node skipped every peer whose host withheld 5% more than its own, for fear that the peer would return the shard. But a peer yields only to a `healthy` node.
- **Fix.** The host's speed is now part of a successor's condition (`getSuccessorCondition`), instead of two exclusions. A slower host counts as `recovering`, so an impaired node uses it, but prefers a healthy peer.
  A starved host counts as `slow`, unless the leader's own round trips are worse or its time interval is wide.
- **Rejected by reasoning.** Dropping the exclusion for every impaired node: a busy one with spare CPU time would then pass shards to a starved host whenever its other peer is impaired.
- **Tests.** `TestSlowNodeGivesUpItsShardsToPeersOnSlowerHosts` fails without the fix. `TestSlowNodePrefersThePeerOnTheFasterHost` guards what the exclusion did right.
- **Cost.** A slow node may choose a slower host over a `recovering` peer, because the placement breaks that tie.
  Four cases of `BenchmarkSlowHost` (35%, 35% of two, 60%, 15% and 15%, and episodes of 9 s) have the same figures as before.
