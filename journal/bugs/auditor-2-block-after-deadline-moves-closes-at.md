# auditor-2: an outage or a pause that began after an auction's close moved its `closes_at`

- **Found by** a model checking a record of requests. Promises DR-3 and DR-4. 7db0073 does not have it.
- **Symptom.** A region is down when its auction is due. Trading is switched off 2 s later, for 4 s. The auction sells to the right bidder, but reports a `closes_at` that is 4 s too late.
  A drop's pause did the same in the test world, whether the shard missed it or applied it while it deferred the close.
- **Cause.** All blocked time is added to an open auction's deadline, also to an overdue one's. That is needed, because an earlier outage may still arrive and make the later one count. But reads showed that deadline.
- **Fix**, from version 3. Each extension records how much of the deadline lies after `computeDueTime`, the time at which restrictions are judged. Reads, the archive and the search indexes omit that part.
  The stored deadline and every decision are unchanged. The public `closes_at` never moves back, and never by more than the stored one.
- **Rejected by reasoning.** Not adding the period loses it if an earlier one arrives afterwards. Correcting `closes_at` only at the settlement shows the wrong time for up to 10 s, and then moves it back.
- **Draws.** A closed draw keeps its blocked time apart from `closes_at`, and the test finds that unchanged. By reading, a new round that reopens its entries, as after a restore, adds all of that time.
- **Cost.** An optional field in the record of such an auction, and a pass over the shard's blocked periods for each extension of an overdue one.
- **Tests.** `TestBlockAfterDeadlineDoesNotMoveClosesAt`, `TestLateEarlierOutageMakesBlockAfterDeadlineCount` and `TestRandomBlocksMoveClosesAtOnlyWhileTimeIsLeft`, which also passed with 600 seeds.
  On real processes `closes_at` moved by 4.03 s before the fix, and does not move with it.
