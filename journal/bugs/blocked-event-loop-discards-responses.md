# A blocked event loop made the TypeScript client discard responses

- **Found by** a model testing the clients. With the loop blocked for 1.2 s after a batch's headers, 38 of 40 writes of a fenced server ended as `unknown` instead of `stale_lease`. Promise CL-20.
- **Cause.** Due timers run before pending input, so the silence timer cancelled a stream whose responses had arrived. The timers of an attempt and of a batch's headers had the same defect.
- **Fix.** All three count four ticks, as the Go client does. One block costs one tick, however long it is.
- **Cost.** Up to four timer callbacks per timeout. A loop that is blocked repeatedly leaves a silent node later.
- **Tests.** "an event loop that is blocked ... causes no retry", one for each timer.
