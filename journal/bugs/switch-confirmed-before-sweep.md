# Open: `set_switch` is confirmed before every auction shows its extension

**Found by.** A model testing the clients.

**How it showed.** With 100,000 auctions, `closes_at` lacked the outage for up to 350 ms after trading was switched on and confirmed, in a watch and in
`get_listing`. The write's token is meant to cover those auctions.

**Cause.** A shard acknowledges the switch at once, and a paced sweep extends its auctions afterwards. An auction catches up before it is used, so only reads are affected.

**Not attempted.** A shard could store the acknowledgement until its sweep ends. That changes apply and a stored record, and delays the confirmation.
Adding the outage in `get_listing` alone would make a later search go backwards.

**Test.** `TestTokenOfTradingSwitchCoversEveryExtendedAuction` is expected to fail.
