# K73: two mutants of the holdings rules survived

**Found by** mutation testing. The rules were right, but no test needed them.

| Mutant | Test that fails |
| --- | --- |
| The frozen accounts are not sorted | `TestFrozenAccountsAreListedInAscendingOrder` |
| A claim counts a stack without headroom, or stops at it | `TestClaimSkipsStacksWithoutHeadroom` |
