# After a few lost connections a node refused all of a player's calls

- **Found by** a model testing this release's bounds on a caller's memory.
- **How it showed.** A player's client started 15 large reads and closed its connection without reading them. After 3 to 8 rounds, the player's calls were `overloaded` for up to 64 s on an idle node.
- **Cause.** gRPC does not free what a closed connection had queued, so those responses counted against the player's bound until the next garbage collection.
- **Fix.** Closing a connection releases its responses from the bound.
- **Cost.** One registration with the connection's context for each gRPC response to a player or read-only token.
- **Test.** `TestClosedConnectionReleasesItsResponsesWithoutAGarbageCollection`.
