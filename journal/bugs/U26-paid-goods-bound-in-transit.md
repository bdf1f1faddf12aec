# U26: paid goods arrive although they became soulbound in transit

- **Found by** a tester, a model, as economy-4. **Open.** `TestPaidGoodsThatAreBoundInTransitDoNotArrive` is the expected failure.
- **Why no fix exists.** The sale commits on the listing's shard before the binding reaches it. The seller reads it as sold, and may spend the payment at once. The buyer's shard, which has the binding by then, has four choices:

| Choice | Breaks |
| --- | --- |
| Deliver the goods | The buyer sees them arrive after the binding. They are bound, and cannot move again |
| Return or sink them, without a refund | A buyer who has paid gets the goods or a refund |
| Return them, and take the payment back | G1, because a confirmed sale is undone, and G3 if the payment is spent |
| Hold each payment until its goods arrive | The same for the listing's `sold`, and every sale takes a second crossing |

The first is the only outcome that a serial order explains: the sale, then the binding. The binding's result does not confirm the listing's region before that shard has applied it, so the sale precedes it in real time too.
The same holds for an offer that was traded for nothing and whose recipient confirmed last; see [catalog-1](catalog-1-unpaid-offer-on-first-shard.md). No code was changed.
