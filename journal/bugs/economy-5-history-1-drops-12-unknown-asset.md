# economy-5, history-1, drops-12: the final `unknown_asset` for an asset that exists

**Found by** models testing the economy, the history and drops, with `lagging_shard_unknown_asset.py`, `history-1-unknown-asset.py` and `new_currency_is_unknown_asset.py`.

**Symptom.** In a region that lacked a catalog update, a mint, a read or a `buy_drop` got the error `unknown_asset`, which clients do not retry.

**Causes.** A shard answered from its own catalog, although the asset's ID can only come from a later one. A node confirmed a missing name with a shard of its own
region, which lags just as much after a heal or a restart. `list_ledger_entries` had the same mistake, and returned an empty page.

**Fix.** A shard that lacks the asset refuses as `unavailable`: reads at once, writes from version 3. A node asks the shard that orders the updates.

**Cost.** A misspelled name takes a round trip to the first region, and is `unavailable` while that shard is.

**Tests.** `TestShardWithoutAnAssetRefusesRetryably`, `TestUnknownAssetIsNotFinalWhileOnlyTheCatalogShardHasAnUpdate`. The three scripts pass.
