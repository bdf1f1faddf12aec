# fixes18e-2: long property searches got others' searches refused (partly open)

**Found by** a tester, a model.

**How it showed.** Among 800,000 listings, a search for one second of a timestamp property takes 0.6 to 0.9 s. With 8 of them in flight from one `read_only` subject, half of a game server's plain searches were `overloaded`.

**Causes.** The subject held every slot for longer than `maxSlotWait`. Also, a writer of the index waited for those searches, and every new search waited for that writer.

**Fix.**

- A subject has at most as many slots as before. While it has all of them, there is one more for the others.
- Searches with property filters take a read lock of their own, which a writer takes first. Other readers continue while it waits there.

| Build | Refused plain searches | The same while listings are created |
| --- | --- | --- |
| Before | 87 of 166 | 101 of 217 |
| The extra slot alone | 90 of 303 | 82 of 189 |
| Both changes | 0 of 924 | 0 of 907 |

Each is one run. The slot was expected to suffice, but its search waited for the lock.
A permanent extra slot was rejected by reasoning: many subjects would then search on all of four processors, and delay writes.

**Tests.** `TestOneCallerLeavesASlotToTheOthers`, `TestPlainSearchPassesAWriterThatWaitsForAPropertySearch`.

**Cost.** Each turn at a slot takes a mutex twice, and allocates a queue unless its subject has another search: an uncontended turn takes 0.76 µs in all, on a loaded machine. Each group of changes takes a second lock.

**Tried and undone.** A node with a single slot always had that second one. On two processors, a tester then saw the median purchase take 58 ms instead of 3 (fixes20a-2). `TestSingleSlotLeavesTheOtherProcessorToWrites`.

**Still open.** Changes and others' property searches wait for a long search, and those hold their slots meanwhile (`TestPropertySearchPassesAWriterThatWaitsForAnother`).
Two subjects can take every slot, and all relayed searches count as one subject, so one caller who sends to every node is two (fixes20a-1; `TestTwoCallersLeaveASlotToTheOthers`).
A full fix needs a search that can leave its slot and the lock, and resume in trees that have changed. That was not tried.
