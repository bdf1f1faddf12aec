# panels-1: a pause waited 13.5 s for each region that lacked the drop

**Found by** a model testing the console, on real processes. A regression of e66e1c4.

**Symptom.** With five regions, a drop sold for 54 s after the click on Pause.

**Cause.** An action begins in the regions that have an undecided write. Each refused it under a new `not_after`, and the next region's write waited for that deadline.

**Fix.** Only an action's first write waits. The write that follows a `key_conflict` now also continues in the next region; the same model found that omission by reading.

**Cost.** A refused write stays listed instead of expiring, and the action reports "Not final" if that write's key also carried another action or its region is confirmed. Each refusing region still takes 1.5 s.

**Test.** The browser tests "a control does not wait for the expiry of its own refused writes" and "a cancellation that is pending after a key_conflict is sent to the next region".
