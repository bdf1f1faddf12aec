# clients4-4: a node without the index refused the watch of an open listing during a cut

- **Found by** a tester, a model.
- **How it showed.** It answered `region_unreachable`, while its searches returned the listing.
- **Cause.** Such a node read only the listing's owner.
- **Fix.** From cluster version 5, it asks an index node when that read fails. The answer serves the viewers for whose version and token it is recent enough.
- **Tests.** `TestDerivedDataOnCluster/PartitionMarksDataAndHealCatchesUp` failed without the fix.
- **Cost.** One relayed call per watched listing every 200 ms, while the owner does not answer.
