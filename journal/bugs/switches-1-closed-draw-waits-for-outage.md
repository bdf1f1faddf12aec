# switches-1: a closed draw was not drawn while a missed outage had no end

**Found by** a model testing 347fdc6 on real processes. It is a regression of [outage-end-after-timeout](outage-end-after-timeout.md). Promises EC-21 and DR-16.

**How it showed.** A region restarted while trading was off, and lacked the response of a region that took no part in the draw. After a close, the draw stayed `drawing`, with funds held, until trading was on.

**Cause.** `updateEntryWindow` kept the entries open for the time that the outage might still add, although a close ends them whatever time is left.

**Fix.** Pending time counts only before a close, as in `hasClosedEarly`. It is zero before version 3. There was no failed attempt, and there is no cost.

**Test.** `TestClosedDrawIsDecidedWhileOutageIsPending` fails without the fix. The script passes.
