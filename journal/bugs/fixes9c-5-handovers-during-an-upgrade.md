# Repeated handovers beside nodes of the previous release (open)

- **Found by** a tester, a model, before the release.
- **How it shows.** An upgraded node on a slow host yields its shards to peers that still run c57a456f: 24 and 10 elections in 15 s, against none in a cell of upgraded nodes. The quiet run's p99 stayed under 20 ms.
- **Cause.** The previous release knows no slower hosts, so its placement returns the shards after 2 s. It ends when the cell's last node is upgraded.
- **Considered, not tried.** Yielding only from cluster version 5 would leave a world of version 4 without any answer to a starved host.
  Setting `avoidsLeading` on a slower host should stop the return, but upgraded peers would then yield nothing to that node, so it needs a rule for version 4 alone.
- **Test.** None: the simulator cannot run the previous release's placement.
