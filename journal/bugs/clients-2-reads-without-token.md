# clients-2, clients-6: a search showed less than its session had read or written

**Found by.** A model testing the clients.

**How it showed.** A search lacked a bid that `list_player_bids` had shown, and the auctions of the session's own `create_drop` or cancellation, with
no missing region.

**Cause.** Only operations and reads with a listing as their subject returned a token. Going through all of them found more that show or cause a
listing's change: `get_player`, `list_player_bids`, `list_ledger_entries`, `get_item_history`, the reads of a drop, `create_drop`, `control_drop` and
`set_switch`.

**Fix.** The shard's current timestamp would be correct, but every `get_player` would then make the next search wait for all regions and leave out an
unreachable one. So a replica notes, in a table of 1,024 rows by player and region, when a listing last had an effect on a player, and a read returns
that. The table is not stored: after a load, the state's timestamp stands for all earlier effects. A drop's token is the time at which the leader
first showed that state of its auctions. A broadcast's token has its result's timestamp for every region. That was the timestamp of the last
acknowledgement to arrive, which can be older than another's, so from cluster version 3 it is the time of the settlement.

**Cost.** 8 KiB per shard and region, and a token in each `get_player`. After a shard is loaded during a cut, its players' searches name the
unreachable region as missing instead of showing its listings as `unreachable`.

**Tests.** `TestReadsOfAPlayerCoverTheListingsThatTheyShow`, `TestDropWritesAndReadsCoverTheirAuctions`, `TestUnaryReadReturnsTheShardsToken`,
`TestItemHistoryFollowsAnItemAcrossRegions`; `search_older_than_read.mjs` and `search_misses_drop_write.mjs`.

No timestamp can cover a change that has not happened: a `get_drop` that overlaps a pending `create_drop` or `control_drop` may show it before another
region's auctions do. Event streams belong to no session, and have no token.
