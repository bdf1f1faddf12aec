# U78: after a start of all nodes, the search index can take minutes to load

- **Found by** a model reading the documents. **Open.** Searches name the regions that they lack meanwhile, so no answer is wrong.
- **Cause.** Snapshots of the feeds are [paced](K56-index-reload.md), so that they do not delay writes. After a start of all nodes, no complete index exists to relay a search to.
- **No test.** The time is the size of the listings over that rate, and no document bounds it. Only a benchmark of a large world shows it. No fix was tried.
