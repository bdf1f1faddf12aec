# fixes9d-1: claims of many players made their shard refuse other players' writes

**Found by.** A tester, a model, that checked [the fix for bursts of claims](noisy-neighbor-1-bursts.md), which caused it. It was never released.

**How it showed.** A job sent 2,000 `claim_deliveries` a second for 1,000 players of one shard, each with a full inventory and 995 claimable items. The shard served 600 a second, and refused 10 to 31% of other players' mints, while the CPU was idle.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A shard's queue served new keys in order, whatever their requests cost. So costly commands of many players preceded every later write | The queue has four cost classes: up to 16, 64 and 256 units, and more. The cheapest goes first. Each costlier one keeps an eighth of an entry and at least one command, and leaves an eighth of the queue's length to each cheaper one |
| A claim was estimated by the claimable deliveries, whether or not they fit | The estimate is bounded by the free slots, and by the stacks, currencies and debts that need none |
| A claim listed 1,000 unique items before it looked for a free slot | It lists them only if there is one. The results are the same, so no cluster version gates this |

Charging a cost before it is served, as in textbook deficit round robin, was rejected without a trial: the job's keys would reach their cost in the same round, and delay each key with a second request.

**Measured.** Three nodes on a loaded machine, one run of 12 s each.

| | Mints' median, ms | Their p99 | Refused | Claims served of 24,000 |
| --- | --- | --- | --- | --- |
| Before | 98 | 112 | 16% | 7,200 |
| Only the cost classes | 7 | 22 | 0 | 7,176 |
| All fixes | 10 | 20 | 0 | 24,000 |

So a wrong estimate now slows only commands of that cost. One player's claims of 29,800 stacks leave other writes at 3 ms. Claims of many players that do move 1,000 items were not run.

**Tests.** `TestCostlyRequestsOfManyKeysDelayNoCheaperOnes`, `TestCheapRequestsDoNotStarveCostlyOnes` and `TestClaimEstimateCountsOnlyWhatCanFit`.

**Cost.** None in the queue of a shard that keeps up. The leader counts the player's free slots for each claim without amounts.
The queue knows no callers, so a costly write still waits behind a job's of its own class. Stacks at their balance limit are still estimated as if they fit.
