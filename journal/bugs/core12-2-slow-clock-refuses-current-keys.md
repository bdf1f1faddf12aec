# core12-2: beside a demoted node, one slow clock makes every UUIDv7 key `unavailable`

- **Found by** a tester, a model, on real processes. **Open.** `TestCurrentKeyExecutesBesideADemotedNodeAndASlowClock` is the expected failure. Opaque keys work meanwhile.
- **Symptom.** Two voters restart after 310 s, one with a slow clock. No write with a default key succeeds until that clock is corrected, also beside two healthy regions.
- **Cause.** The shard's time follows the lower bound, so current keys are over 5 minutes ahead of it. The slow node's date is near its log's, so it asks no other region.
- **Built and undone.** Admitting keys up to the upper bound [duplicated gold after a move](fixes13a-5-key-executes-twice-after-a-move.md).
  Continuing from a region that agrees with a peer's clock was removed with [every other adoption](fixes13a-1-restarted-nodes-adopt-a-wrong-time.md): by reasoning, one wrong clock and one wrong region move the right clock.
- **Why it stays.** The leader has the same readings beside a slow clock, where the key must execute (FM-6), and beside a fast one, where it must not (ID-3).
- **What changed.** The refusal's message names a wrong clock and a stopped node, and no longer only `clock accept`.
