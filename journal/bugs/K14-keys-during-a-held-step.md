# K14: current keys got `key_in_future` while a true clock step was held

**Found by** a model reading the docs.

**Symptom.** After all clocks had stepped forward by an hour, as after a suspension, every write with a current UUIDv7 key got `key_in_future` until `clock accept`.
That is an error, so clients gave up on the write, and were told to fix a clock that was right.

**Cause.** A shard compares a key with its cell's time, which does not follow a large step.

**Fix.** The leader refuses a key that is too far ahead of the cell's time, but not of its own wall clock, as `unavailable` with a message that names `clock accept`.
Clients retry, and the write executes after the acceptance. The refusal needs no entry, so it holds in every cluster version.

**Rejected.** Executing such keys. The nodes have the same inputs after a right step as after a wrong step of all clocks, which the fault model includes. In the second case
the key is dated over 5 minutes ahead, and must not execute. So these writes wait for the acceptance, or for other cells' evidence, whatever the shard does.

**Cost.** While a leader's wall clock is wrongly ahead, a key that is dated within that error is refused instead of getting `key_in_future`. A leader whose own clock missed a right step
answered `key_in_future` until [U39](U39-leader-misses-a-step.md).

**Test.** `TestKeyDatedByAHeldStepIsRefusedUntilTheStepIsAccepted`, in the simulator. It was not run on real processes, which share the machine's clock.
