# limits4-4: one player's claims delayed a cell's writes by seconds

**Found by.** A tester, a model.

**How it showed.** A player with a full inventory and 29,800 claimable stacks sent 19 claims a second to each node. Other players' writes took 2.5 s on average.

**Cause.** A claim without amounts visited every claimable stack, and for each looked up every currency of the catalog to count the free slots.

**Fix.** A full inventory takes only currencies and what the player has or owes, so `ClaimCandidates` visits those if they are fewer. The slots are counted once per move, over the catalog's currencies or the player's stacks, whichever are fewer.
The results are the same, so no version selects it. A limit on the visited stacks was not chosen: a stack that fits could then stay unclaimed behind those that do not.

What is left is linear in the stacks that a player has at their balance limit. That was assumed to be cheap, until `noisy-neighbor` with 50,000 of them delayed others by 2 s: each lookup in the packed inventory took 0.8 µs.
The balances are now read in one pass, which takes 5 ms instead of 41 on a busy machine, and those rows are [charged](../measured-costs.md).

**Tests.** `TestClaimWithAFullInventoryVisitsOnlyWhatCanFit` (298 visited stacks before, 2 now), `TestClaimFindsTheStacksThatFitAmongManyAtTheirLimit`, and `claims` in `noisy-neighbor`. The script's writes take 2 ms.

**Cost.** None measured. `BenchmarkClaimWithAFullInventory` went from 13 ms to 1.6 ms, of which the claim has 0.09 ms and the test world's restarts most of the rest.
