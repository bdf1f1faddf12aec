# Seed 104: a reschedule prolonged the hidden auction of an upgraded drop

- **Found by** the simulator's deadline checker, in seed 104 at 9d1cba77.
- **Symptom.** `long-auction`: a drop's auction of 1.278 s was still open after 1.304 s of open time. It would have run for 7.7 s.
- **Wrong guesses.** The new order of due listings and the shorter rounds, which had both changed since the seed last passed. The listing was not due at all, and the shard had no backlog of timers. The checker was right, and is unchanged.
- **Cause.** From version 5 a reschedule keeps the `closes_at` that an auction has shown. A drop of version 3 or earlier has its auctions while it is still hidden, and the rule took their stored `closes_at` for a shown one.
  In the seed, the upgrade's grace period raised that value by 7 s, and a postponement turned the difference into duration.
  An earlier opening had the same mistake: it added the whole advance to the hidden auctions, or was refused with `invalid_duration`.
- **Fix.** One predicate, `keepsShownClose`, decides for the postponement and the earlier opening. It is false for a drop that was hidden on the shard before the change, [except for an auction with a bid](fixes10a-2-hidden-auction-with-bid-closes-early.md), and the limit skips a hidden drop. So an upgraded drop behaves like a new one, which has no auctions until its announcement. Version 4 never keeps a close, so no released rule changes.
- **Test.** Three scripts of `internal/economy/drop/testdata/scripts/upgrade_from_version3.txt`. Without the fix, the first closes at 26 s instead of 22 s, the second gets `invalid_duration`, and the third shows a close at 160 s instead of 90 s.
- **Cost.** None.
