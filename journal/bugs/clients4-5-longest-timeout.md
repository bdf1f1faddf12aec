# clients4-5: the longest timeout made the Go client refuse every call

**Found by.** A tester, a model.

**How it showed.** With a timeout of `math.MaxInt64`, each call was refused at once.

**Cause.** `now + timeout` overflowed, as did the attempt's and the silence timeout.

**Fix.** `limitTimeout` bounds all of them to 36 years. TypeScript uses floats, and C# treats such values as infinite.

**Tests.** `TestLongestTimeoutDoesNotOverflow`; `go_longest_timeout_refuses_every_call.py`.

**Cost.** None.
