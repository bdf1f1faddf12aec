# K17: a frozen player's waiting purchase, draw entry and transfer in transit complete

**Found by** a model reading the journal. Closed without a change: that is the documented rule, and [restrictions.md](../restrictions.md) has the reasons. `TestEveryPathObeysEveryRestriction` checks all three.
