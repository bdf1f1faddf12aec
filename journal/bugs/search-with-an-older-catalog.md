# A search by properties missed its token's listing while the node's catalog was behind

- **Symptom.** For up to 250 ms after a catalog update that changed an item type, an index node could omit a later listing without naming its region. A model found it by testing the unreleased build.
- **Cause.** The catalog reaches a node through its replicas or by polling, so the feed's watermarks do not cover it. Only an unknown item type was detected, not a changed one.
- **Fix.** From cluster version 4 each shard publishes its catalog's revision in its feed. A search by category, name or properties names the regions whose revision is above the node's. `TestPageNamesRegionsWithANewerCatalog` covers the index's part.
