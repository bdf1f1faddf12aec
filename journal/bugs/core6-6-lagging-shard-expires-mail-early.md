# core6-6: a shard whose time lagged expired new mail and trades early

- **Found by** a tester, a model, on real processes.
- **Symptom.** With one node down and one slow clock, a trade and a mail of 25 s expired 5 s later, when the third node returned.
- **Cause.** The duration counted from the lower bound of the time, and the shard's time then jumped to the true one.
- **Fix.** From version 5, if the upper bound is over 1 s later, a mail counts from that, since its delivery cannot be refused. A trade is refused, because a clock that is years ahead would make it last as long.
- **Test.** `TestLaggingShardShortensNoMailOrTrade`.
