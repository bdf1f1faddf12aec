# Tests in virtual time could crash the race detector

- **Found by** a model repeating a draft test of the Go client: 2 of about 6,000 runs with `-race` ended with a SIGSEGV in the sanitizer.
- **Cause.** In Go 1.26.8 the timers of a `testing/synctest` bubble share one context of the race detector. A goroutine that sets or reads a timer which has already expired
  runs it on its own thread, so two threads can use that context at once. Only the feed's tests had a workaround.
- **Measured.** No committed test crashed. But the history's and the server's tests were repeated only tens of times, too few to exclude the draft's rate.
- **Fix.** `virtualtime.RunTest` sets `GOMAXPROCS` to 1 for the bubble. Two tests still call `synctest.Test`: the feed's traffic test, which is built without the race detector,
  and that of package `parallelism`, which has no timer.
- **Cost.** The goroutines of these tests no longer run in parallel. The race detector still reports unsynchronized accesses.
- **Test.** `TestConcurrentExpiredTimersDoNotCrashTheRaceDetector` crashed in 20 of 20 runs without the limit, and in 0 of 20 with it.
