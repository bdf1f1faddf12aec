# economy-4: a traded item that was bound in transit was delivered

**Found by** a model testing the economy's rules, with `traded_item_bound_in_transit.py`.

**Symptom.** A trade committed during a cut, its sword became soulbound in every region, and the sword arrived after the heal.

**Cause.** Only a transfer was checked on arrival.

**Fix, in part.** From version 3 an offer that was traded for nothing returns, like a transfer. That is the script's case, and it passes.

**Open: goods that were paid for**, by a trade, a buy or a bid. The commit pays the giver at once, on the deciding shard, and the giver can spend that during the cut.

| On arrival | Breaks |
| --- | --- |
| Return the goods | The giver keeps both sides: the swap is not atomic, and the buyer's `ok` took funds for nothing |
| Return them and take the payment back | It may be spent; a balance cannot be negative |
| Hold the payment until the goods have arrived | A confirmed trade or sale could still be undone, and a seller would go unpaid for the whole of a cut |
| Deliver (kept) | The words "or transit" of the promise. The goods changed owners at the commit, which preceded the binding |

These were compared by reasoning. docs/economy.md states the rule.

**Cost.** One byte in such a credit. **Tests.** `TestUnpaidOfferThatIsBoundInTransitReturns`; `TestPaidOfferThatIsBoundInTransitIsNotDelivered` is an expected failure.
