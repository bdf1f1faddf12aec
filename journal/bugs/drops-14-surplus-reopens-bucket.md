# drops-14: a later request won after an earlier one got `sold_out`

**Found by** a model testing drops, as a lead from reading the code. It was reproduced in the state machine's test world, not on real processes.

**Symptom.** Two buckets donated to one waiter. Between their messages, in one entry, a request got `sold_out`; the next one then got the surplus copy, which another region's waiter was due.

**Cause.** A bucket remembered that it was sold out only from the end of an entry.

**Fix.** From version 3 it remembers at once. It costs nothing.

**Test.** `TestSurplusDonationDoesNotReopenSoldOutBucket`.
