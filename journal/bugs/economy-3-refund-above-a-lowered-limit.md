# economy-3: a rejected buy made gold unspendable

**Found by** a model testing the economy's rules, with `rejection_moves_balance.py`.

**Symptom.** A player with 10,000 gold under a limit lowered to 5,000 had 6,000 available after a rejected buy for 4,000. The unspent part of a payment, and a rejected
trade offer under a lowered capacity, had the same fault.

**Cause.** A request's own refund was credited like a delivery.

**Fix.** From version 3 a pending request remembers the balance and slot count that its player had above the limits, and its refund may restore them. A request inherits
them from the player's earlier pending ones, and gets what the player then has if an update lowers a limit meanwhile.

**Failed attempt.** A flag that let the refund ignore the limits passed the first tests. But a credit that arrives while the request is pending then stays too, so a player could grow without bound.
One balance for all stacks of a trade offer [failed too](catalog-3-refund-limit-of-another-asset.md).

**Cost.** Two optional fields in a hold's record. An update that lowers a limit visits each shard's holds.

**Tests.** Those of `refund_test.go`, from `TestRejectionReturnsFundsAboveALoweredLimit` on. The script passes.
