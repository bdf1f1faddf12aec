# economy-8: a region that had confirmed "trading off" still sold

**Found by** a model testing the economy's rules, with `switch_ignored_by_listing_shard.py`.

**Symptom.** A player of an unconfirmed region bought out an auction whose own region's bidders were blocked.

**Cause.** Only the player's shard read the switches.

**Fix.** From version 3 the deciding shard applies its own switch too, in the one place through which buys, bids, drop purchases, offers and confirmations pass.

**Cost.** A request that is in flight when trading stops is rejected and refunded. **Test.** `TestDecidingShardAppliesItsTradingSwitch`. The script passes.
