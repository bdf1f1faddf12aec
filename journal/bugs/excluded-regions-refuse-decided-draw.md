# The regions that a draw excluded answered `unavailable` indefinitely

**Found by** a model testing the visibility of drops, on real processes.

**Symptom.** A draw was closed unannounced, and got a winner in a region that was cut off. 15 s after the heal, `enter_draw` was still `unavailable` outside its `regions`.

**Cause.** The announcement was part of the outcome, which only the regions that take part receive.

**Fix.** From version 3 the creator sends the definition to every shard in that case.

**Cost.** One message to each shard for such a draw.

**Test.** `TestWinnersAnnounceDrawInExcludedRegions/version=3`.
