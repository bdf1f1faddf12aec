# membership-3: a departing node accepted retired tokens, and `status` was ok

**Found by.** A model testing the fixes of the topology commands.

**How it showed.** After `token retire`, the replaced node executed a mint with the retired token (`membership-3.py`). The fix of operations-8 caused it.

**Cause.** The key commands skipped departing nodes, and `status` took that node's refusal of the new token for silence.

**Fix.** They write its keys too. `status` omits a departing node only if it is unreachable.

**Cost.** None.

**Tests.** `TestKeyRotationIncludesDepartingNodes`, `TestDepartingNodeThatRefusesTheTokenIsAProblem`.
