# libraries-3: the console could not pause a drop while its creator had no quorum

**Found by** a model testing the console, on real processes. Release 7db0073 also fails to pause, in its read of the drop.

**Symptom.** Europe, the creator, had lost two of three nodes, and asia lacked the drop. Each pause ended with "No final result yet" in asia, and oceania kept selling.

**Cause.** The console continued in the next region only after `region_unreachable`, or a pending close or cancellation. A region that reaches the creator's region,
but no leader there, answers `unavailable`. A pause without `not_after` is pending in it.

**Fix.** Both also lead to the next region. The undecided write stays listed as an earlier one, as after `region_unreachable`.

**Cost.** None.

**Test.** The browser test "a pause is sent to the next region while the drop's creator has no quorum".
