# U78: after a start of all nodes, the search index can take minutes to load

- **Found by** a model reading the documents. **Open.** Searches name the regions that they lack meanwhile, so no answer is wrong.
- **Cause.** Snapshots of the feeds are [paced](K56-index-reload.md), so that they do not delay writes. After a start of all nodes, no complete index exists to relay a search to.
- **No test.** The time is the size of the listings over that rate, and no document bounds it. Only a benchmark of a large world shows it.
- **Tried.** The rate now rises to eight times the base while no queue forms, and searches no longer wait for a region that is loading. With 3M listings on eight cores, a start of all nodes still took 15 s against 16. [token-waits.md](../token-waits.md) has the limit.
- **A profile** of the index alone, loading 5M listings, shows nothing needless: 1.3 µs per listing on the writer's goroutine, of which three quarters are insertions into the trees, which up to four goroutines share already.
  Only building the trees from sorted entries would gain much. That is a second way to construct them, and was not built.
