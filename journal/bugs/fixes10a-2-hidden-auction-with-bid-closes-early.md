# fixes10a-2: a hidden auction with a bid closed before its `closes_at`

- **Found by** a tester, a model, on real processes.
- **Symptom.** Under version 3 a region missed a postponement, opened an auction and took a bid. After the heal it hid the drop again. Under version 5 `get_listing` showed a close at 3,615 s. An earlier opening lowered that to 29 s, and the auction was sold at 33 s.
- **Cause.** A regression of the [fix of seed 104](seed-104-hidden-auction-keeps-unshown-close.md), which assumed that no auction of a hidden drop is readable. [One that has had a bid is](sold-auction-is-not-found.md).
- **Fix.** `keepsShownClose` decides for each auction. In a hidden drop it is true for those that have had a bid, as the read's rule is. Version 4 never keeps a close, so no released rule changes.
- **Limit.** The creator does not know of other shards' bids, so it does not check a hidden drop's earlier opening against `max_listing_duration`. Such an auction can run for longer.
- **Test.** The two scripts of `internal/economy/drop/testdata/scripts/upgrade_from_version3.txt` that reschedule to second 40 after a bid. Without the fix the first closes at 100 s, instead of 160 s.
- **Cost.** One lookup for each auction of a hidden drop, in a reschedule and in the upgrade.
