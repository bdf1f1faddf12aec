# A relayed query got `unknown_asset` for an asset that exists

- **Found by** a model testing the clients, from the code. It was reproduced in a unit test only.
- **How it showed.** A node that has a new asset relays a search, price history or leaderboard query to an index node that lacks it, and answers with that node's final error.
- **Cause.** Before a final error, the server confirms that its own catalog is current. The error came from the peer's.
- **Fix.** After a peer's final error the relaying node validates the query itself. It answers with its own error, or `unavailable` if it has none.
- **Cost.** None.
- **Test.** `TestPeerWithAnOlderCatalogGivesNoFinalError`.
