# U26: paid goods arrive although they became soulbound in transit

- **Found by** a tester, a model, as economy-4. **Open.** `TestPaidGoodsThatAreBoundInTransitDoNotArrive` is the expected failure.
- **Why it stays.** The sale commits on the listing's shard before the binding reaches it, and the seller may spend the payment at once. Returning the goods then leaves the buyer with nothing, and
  holding the payment until their arrival makes a confirmed sale reversible. No new attempt was made.
- **Not tried.** Sending an offer that was traded for nothing in a lane that waits for the catalog also when its recipient confirms last; see [catalog-1](catalog-1-unpaid-offer-on-first-shard.md).
