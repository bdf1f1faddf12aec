# A drop's auction issued a serial twice after a restore by an earlier release and an upgrade

- **Found by** a model testing restores. It breaks BK-9.
- **How it showed.** 7db0073 restored a backup whose auction had been sold later. After `upgrade finalize`, the auction delivered the same serial.
- **Cause.** Open auctions got new serials only in a restore's first entry, and only from version 3.
- **Fix.** The first entry of version 3 also renews them, for each drop that was created before the last restore. There was no failed attempt.
- **Cost.** Such an auction's serial changes at the upgrade, also if it has bids. An auction that closes before the upgrade keeps its serial.
  Earlier releases did not identify a restore, so the clocks decide which drops preceded it, as for fixed-price copies. A restore by 0328a7b [is not covered](changes-4-serials-after-first-release-restore.md).
- **Test.** `TestUpgradeRenewsSerialsOfAuctionsThatVersion2Restored`.
