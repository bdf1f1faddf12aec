# actions-1: a superseded pause counted past a close, so a cancellation refunded a won auction

**Found by** a model testing 4440002 on real processes. Promises G5-1 and DR-4. It is a regression of the fix of [switches-2](switches-2-superseded-action.md).

**How it showed.** The auction's region was down. One region paused the drop behind a cut. Another closed it 1 s later, and cancelled it after the auction's deadline. The winner was refunded.

**Cause.** The superseded period ended at the prevailing action. A definition lost the time of a close once a later close or a cancellation prevailed.

**Fix**, from version 3. A definition has the times of the earliest close and the earliest cancellation, and superseded periods exclude the time between them.

**Rejected on paper.** Ending every period at the close. A superseded cancellation prevails over a close, so its period must remain.

**Cost.** Up to two timestamps in the definition of a closed or cancelled drop.

**Limits**, by reading. A close of version 2 has no such time, and one that arrives after the period was added does not shorten it.

**Test.** `TestCloseEndsSupersededPauseButNoCancellation` fails without the fix. The real-process case passes.
