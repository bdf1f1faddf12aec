# drops4-2: after a missed postponement, waiters stayed pending even after a close

- **Found by** a tester, a model (`close_leaves_waiters_pending.py`).
- **Cause.** A bucket kept its share until 2 s after the opening in every phase but a cancellation, although a closed drop has no further buyer.
- **Fix.** From version 5 a close ends the reservation.
- **Left, with [U25](U25-missed-postponement.md).** Without a close, a cancellation or an earlier opening, such waiters stay pending until the new opening. Others have got `sold_out` because of their claims, so a refund breaks G2,
  and serving them at once takes the shares of regions that have not opened.
- **Test.** `TestCloseServesTheWaitersOfAMissedPostponement`. **Cost.** None.
