# `set_switch` was confirmed before every auction showed its extension

**Found by.** A model testing the clients.

**How it showed.** With 100,000 auctions, `closes_at` lacked the outage for up to 350 ms after trading was switched on and confirmed, in a watch and in
`get_listing`. The write's token is meant to cover those auctions.

**Cause.** A shard acknowledged the switch at once, and a paced sweep extended its auctions afterwards. An auction catches up before it is used, so only reads were affected.

**Fix**, from version 3. A shard stores the acknowledgement of a trading switch until its sweep ends, or until trading is switched off again.
Adding the outage in `get_listing` alone was rejected on paper: a later search would go backwards.

**Cost.** The confirmation waits for the longest sweep. A region whose sweep takes over 5 s is in `unconfirmed_regions`. An optional field in a record.

**Tests.** `TestTokenOfTradingSwitchCoversEveryExtendedAuction`, `TestSwitchThatInterruptsSweepConfirmsThePreviousOne`. It was not measured again on real processes.
