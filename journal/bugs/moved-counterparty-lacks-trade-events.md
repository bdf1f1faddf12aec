# A counterparty that moved lacked a trade's events

- **Found by** a tester's recorded check, a model: 5 of 92 such trades had no `trade_opened` or no `trade_expired`.
- **Cause.** A moved ID declines each invitation and keeps no record of it, and only a record led to an event. So an invitation that arrived after the move had none,
  and a trade that ended before its shard heard of the move had an end in nobody's ledger.
- **Fix.** From version 5 a moved ID gets the opening and the end of every trade, without a record. An erased ID gets neither.
- **Rejected.** `trade_cancelled` at the time of declining, because the trade may expire or commit first.
- **Test.** `TestMovedCounterpartyLearnsOfEachTradeAndOfItsEnd`. **Cost.** Up to two ledger entries for such a trade.
