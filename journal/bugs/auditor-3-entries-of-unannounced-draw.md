# auditor-3: an operator got `drop_not_found` for the entries of an unannounced drop

- **Found by** a model checking a record of requests, with a draw that was closed before its announcement. Promises DR-13 and DR-16. Release 7db0073 has it too.
- **Cause.** A shard does not know the caller's role, so it hid the drop from every token.
- **Fix.** After `drop_not_found` the node already read the drop. For a token other than a player's it now answers from that: `draw_not_decided`, or an empty page, because a draw with entries is announced by its decision.
- **Cost.** None.
- **Test.** `TestOnlyPlayersGetDropNotFoundForTheEntriesOfAnUnannouncedDrop`.
