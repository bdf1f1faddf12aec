# core12-2: beside a demoted node, one slow clock made every UUIDv7 key `unavailable`

- **Found by** a tester, a model, on real processes.
- **Symptom.** Two voters restarted after 310 s, one with a slow clock. No write with a default key succeeded until that clock was corrected, also beside two healthy regions.
- **Cause.** The shard's time follows the lower bound, so current keys were over 5 minutes ahead of it. The slow node's date was near its log's, so it asked no other region.
- **Fix.** From cluster version 5 a key is in the future only if it is too far ahead of the entry's upper bound. And an unsure node [continues from another region](../clocks.md#comparing-with-other-regions) that agrees with a peer's clock.
- **Tests.** `TestCurrentKeyExecutesBesideADemotedNodeAndASlowClock`; `unsure_cell_refuses_default_keys.py`.
- **Cost.** Beside a fast clock, an unsure leader executes keys of the future that are within its interval.
