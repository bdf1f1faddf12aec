# fullscale-1: a relayed search waited for other players' tokens

- **Found by** a tester, a model (`relayed_search_waits_for_another_token.sh`).
- **Symptom.** Through a node without an index, 20 searches without a token took 211 ms, as long as the one with a token from another region. An index node answered them in 1 ms.
- **Cause.** A relay sent up to 64 searches in one unary call, whose response left with the last of them. The same held for a partition's node and a lagging index, and for the searches that the peer declined.
- **Fix.** From version 5 the peer streams each stage's responses as they are ready, and a declined search goes to the next peer at once. Before that, a node puts into one call only the searches whose tokens
  the peer is known to have reached, and sends each other one alone. A node of the previous release still relays as it did.
- **Elsewhere.** Leaderboards and price histories are relayed one by one, and a batch over HTTP or a stream sends each response when it is ready. A lagging index waited 450 ms for a better peer that had stalled, and now leaves it after the verdict.
  A hedge could take 100 ms instead of 50, because it counted the peer's responses in fixed windows.
- **Tests.** `TestRelayedSearchWaitsOnlyForItsOwnToken`, `TestDeclinedSearchMovesOnWhileAnotherWaits`, `TestLaggingIndexAnswersOnceItsBetterPeerHasStalled`, `TestRelayLeavesAPeerThatStallsAfterAnAnswer`. The script now gives 1 ms.
- **Cost.** One more message for each wake-up of a relayed stage. Before version 5, a call for each search with a fresh token, and 25 probes a second of the peer.
