# economy-1, K21, record-3: a transfer was judged by an outdated catalog

**Found by** models testing the economy and checking a record of requests (`transfer_overtakes_catalog.py`, `record-3.py`), and a model reading the docs (K21).

**Symptom.** A destination that lacked an update delivered a soulbound asset, returned a tradable one, ignored a new asset's balance limit, and showed it as `#ID`.
Its nodes could not stream another region's events.

**Cause.** Nothing ordered a message after an update, and only the first region sent updates.

| Option | Verdict |
| --- | --- |
| A credit carries its assets' rules | Misses a binding that follows the transfer, and the name |
| A message carries the revision of its creation | Misses that binding too, and the destination must store what it cannot apply |
| Each transmission carries its source's revision, and the destination's leader waits | Chosen. No stored state, and the senders' windows bound the queue |

**Fix.** From version 3 a catalog has a revision, and a segment waits for it. Waiting alone would stop two connected regions for as long as one is cut off from
the first, so shards relay each revision, as a patch. A relayed patch can overtake a whole catalog of version 2; the first one is complete while such a message is queued.

**What remains.** A segment that left before its source had the update can reach a shard that lacks it too. That shard's region is among the update's `unconfirmed_regions`,
where players can also still pass the asset to each other. No design avoids this while an update is `ok` during a cut and cut-off regions keep serving: the shard cannot tell this run from
one without an update. The first version of the simulator test failed on one of three seeds for this reason, because the simulated network delivers some frames of a cut at the heal.

**Cost.** Up to 4 bytes per segment after the first update. About three copies of a patch per shard, instead of one whole catalog. During an update, a message waits until its destination has the update.

**Tests.** `TestTransferIsNotJudgedByAnOlderCatalogThanItsSources`, `TestTransfersThatAreRepeatedAfterABindingReturn`, `TestCatalogUpdatesReachARegionThroughAnother`,
`TestPatchMayOvertakeACatalogOfVersion2`, `TestMessagesWaitInOrderForTheirCatalogRevision`. Both scripts pass, in all three cases.
