# pause-awaits-timeout-after-response: a resumed auction refuses bids for its remaining time

**Found by** a model reproducing [pause-ended-twice](pause-ended-twice.md) on real processes. Promise DR-4.

**How it showed.** A drop was paused with 8 s left while the auction's region was down. That region restarted, and the pausing one was cut off. The operator resumed the drop through the restarted region.
`closes_at` stayed 7.5 s in the past, and a bid got `drop_paused`. The pause was added only at the request's timeout, so the auction lost that wait.

**Cause.** The auction's shard heard of the pause in a third region's response, which finalizes nothing in a paused drop. The deciding shard had no auction, so it had asked nobody, and its resumption
did not know of the pause. No further response came.

**Fix**, in version 3. While its request is pending, a shard remembers which pauses another region's response had. They become final once the drop is active.

**Cost.** A timestamp for each such pause in the drop's record, until the request ends. If the unreachable region had resumed the drop earlier, this is now a case of pause-ended-twice.

**Test.** `TestResumptionAfterResponseWithPauseAcceptsBids` fails without the fix. On real processes the auction has 7.8 s left, and accepts the bid.
