# U137: postponed `list_drops` reads were charged less than they cost

**Found by.** A tester, a model, as a lead.

**How it showed.** Other players' mints took up to 341 ms on a busy machine. That was not repeated here.

**Cause.** A read that waits for a drop's opening is repeated every 20 ms. Each attempt counted as one unit of the shard's turn and as nothing for its caller, although it could build most of a page.

**Fix.** Each attempt is charged, with the drops that it has built.

**Test.** `TestPostponedReadIsChargedForEachAttempt`.

**Cost.** None.
