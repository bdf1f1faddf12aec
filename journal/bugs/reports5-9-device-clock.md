# reports5-9: a device with a wrong clock could not write

**Found by.** A tester, a model.

**How it showed.** With a clock an hour ahead, each write got `key_in_future`.

**Cause.** The clients dated generated keys by the local clock.

**Fix.** The TypeScript and C# clients follow the `Date` header, which nodes now expose to browsers, once it differs by over a minute. A call whose generated key was
denied for its time, with no uncertain attempt, is repeated under a new key. A caller's own key is never replaced. The Go client takes the cell's time from a header of `GetRoutes`, which an unsure node omits,
and continues it by its monotonic clock. It knows that time before its first write, so it repeats no call. After a jump of the cell's time, the calls that get one of those codes fail, and make it ask again.

**Tests.** `clock.test.ts`, `GeneratedKeysFollowTheClockOfTheNodes`, `TestGeneratedKeyFollowsTheClockOfTheNodes`, `TestRoutesHaveTheTimeOfTheCellOnceItIsConfirmed`; `device_clock_ahead.py`.

**Cost.** Over HTTP, such a device's first write takes two round trips. With the default timeout, the repetition has 10 s of its own.
