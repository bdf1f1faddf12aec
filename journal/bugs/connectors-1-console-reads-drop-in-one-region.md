# connectors-1: the console could not stop a drop that its first region lacked

**Found by** a model testing the clients and the console, on real processes. Release 7db0073 has it too.

**Symptom.** With the creator down, a pause ended with `region_unreachable` before its confirmation, and a third region kept selling.

**Cause.** `findDrop` read the terms only in the first decider.

**Fix.** It tries each decider. A close or cancellation that stays pending, as when it waits for the creator, also continues in the next region. The command line reads no terms.

**Cost.** Two reads for each region that lacks the drop.

**Test.** The browser tests "a drop can be paused while its creator is down and the first region lacks it" and "a cancellation that is pending in one region is sent to the next".
