# Repeated handovers beside nodes of the previous release

- **Found by** a tester, a model, before the release.
- **How it showed.** An upgraded node on a slow host yielded its shards to peers that still ran c57a456f: 24 elections in 15 s, against none in a cell of upgraded nodes.
- **Cause.** The previous release knows no slower hosts, so its placement returned the shards after 2 s.
- **Fix.** Before cluster version 5, a node sets `avoidsLeading` in its frames to each peer on a faster host. An old peer then returns nothing. An upgraded one already drew that conclusion from the withheld shares, and would yield nothing to a slower host, so its behavior is the same.
- **Rejected on paper.** Yielding only from version 5 would leave a world of version 4 without any answer to a starved host. Setting the flag for all peers would keep an even slower one from yielding.
- **Test.** `TestSlowHostDeclinesShardsFromFasterPeersBeforeVersion5` failed before. On real processes beside two nodes of c57a456f, with one node stopped for 35% of the time, 15 s had 24 and 24 elections before, and 1 and 1 after.
- **Cost.** One comparison for each frame until the finalization. An old peer has no backoff, so a host whose episodes are over 2 s apart still gets its shards back between them.
