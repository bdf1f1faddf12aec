# connectors-4: "Not confirmed" named a region that had cancelled the drop

**Found by** a model testing the clients and the console, on real processes.

**Symptom.** A second cancellation during a cut named europe, which had executed the first.

**Cause.** After a region's `drop_closed`, `executeWrite` took the next region's `unconfirmed_regions` unchanged.

**Fix.** It derives the unconfirmed regions from all responses, in any order.

**Cost.** None.

**Test.** The browser test "a region that has stopped a drop is confirmed".
