# record-6: a ledger read by a new asset was empty

**Found by** a model checking a record of requests, with `record-6.py`.

**Symptom and cause.** A shard that had received a transfer, but not the update that adds its asset, resolved the filter's name to nothing, and selected no entry.

**Fix.** Such a shard [refuses the read](economy-5-history-1-drops-12-unknown-asset.md), and [gets the update before the transfer](economy-1-K21-record-3-outdated-catalog.md).

**Test.** `TestShardWithoutAnAssetRefusesRetryably`. The script passes.
