# limits4-2: a mass expiry stopped the shard's drops and auctions

- **Found by** a tester, a model, on real processes.
- **Symptom.** 500,000 orders that expired together delayed a drop's buyers by 14 to 21 s.
- **Cause.** All timers were in one heap, and shared a budget of 256 per entry, oldest first.
- **Fix.** Listings, trades, orders, mail, quotas, accounts and the few timers of drops and controls each have a heap, and from version 5 a budget. While no class has spent its budget, the order is as before. An entry can now fire up to seven budgets.
- **Test.** `TestMassExpiryOfOrdersDelaysNoOtherKindOfTimer`.
