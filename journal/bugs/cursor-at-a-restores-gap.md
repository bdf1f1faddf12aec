# A cursor at the start of a restore's gap expired although it missed nothing

- **Found by** a model testing backups, as a lead from reading the code. It was reproduced in a unit test, not on processes.
- **Cause.** A restore skips ledger positions. Once the entries before that gap were pruned, a cursor just after the last of them was below the first retained position.
- **Fix.** The comparison skips the gap first. It needs version 3, whose shards report their gaps.
- **Cost.** None.
- **Test.** `TestCursorAtAGapExpiresOnlyIfItMissesAnEntry`.
