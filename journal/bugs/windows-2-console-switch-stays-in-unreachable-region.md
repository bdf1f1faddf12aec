# windows-2: a console switch did not move to the next region after `region_unreachable`

**Found by** a model testing the console's fixes, on real processes. It is a regression of the fix of libraries-3.

**Symptom.** Europe failed after the console had listed the deciding regions. Every attempt of "Disable trading" went to europe and ended with "No final result yet". Asia kept trading until a retry.

**Cause.** The fix of libraries-3 restricted its new reasons for using the next region to drop controls, and the existing `region_unreachable` with them. No test covered a switch.

**Fix.** `region_unreachable` leads to the next region for every write that has one. The undecided write stays listed as an earlier one.

**Cost.** None.

**Test.** The browser test "a switch is sent to the next region after region_unreachable".
