# operations-1, operations-9: search and leaderboards stopped although every shard served

**Found by.** A model testing operations.

**How it showed.** After `add-cell`, a region was missing from the others' indexes until the new nodes started. With one dead node in each of two
cells of a region of 27, a third cell's data froze.

**Cause.** A route had a fixed list of sources: three collectors, or two aggregators, which could all be down or not yet started.

**Fix.** A node whose sources have each had a turn without sending a batch subscribes to the cells of its own region, until its first source recovers.
A source that sends heartbeats is left to do that itself, so one stalled shard does not make every index node dial its cell. For another region, a
node also tries three more index nodes there, in different cells.

**Cost.** While all collectors of a region are down, each of its index nodes without a live source has a connection to every cell.

**Tests.** `TestFeedsBypassAllAggregatorsOfAGroup`, `TestFeedsBypassAllCollectorsOfARegion`, `TestNodeWithoutUpstreamNodesFollowsTheCells`;
`add_cell_stops_feeds.py`, `two_nodes_stop_search_of_large_region.py`.
