# A batch stream sent no heartbeat while it owed a response

**Found by.** A model testing the clients.

**How it showed.** A watch sent just behind 50 searches got no message for 1.5 s, on 22 of 120 streams.

**Cause.** The writer counted the outstanding calls before it sent a set of responses. A request that arrived during that transmission did not signal it,
so it stopped its timer. A signal without a response, such as a half-close, also restarted the timer, which could double a silence.

**Fix.** The writer takes the count when it releases the calls, and only a sent message restarts a running timer.

**Cost.** None.

**Test.** `TestStreamSendsHeartbeatsWhileItOwesAResponse`.
