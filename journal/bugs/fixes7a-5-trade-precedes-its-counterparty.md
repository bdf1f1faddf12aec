# fixes7a-5: a trade that preceded its counterparty's creation outlived a move or erasure

- **Found by** a tester, a model, on real processes.
- **Symptom.** The trade stayed open, and the new ID got `not_trade_party`.
- **Cause.** A shard stored no invitation for an unknown player, and a closed ID cancels only the trades of its invitations.
- **Fix.** From version 5 the shard stores it under the account number, without creating the player. The upgrade repeats the invitations of earlier trades.
- **Test.** `TestClosingAnIDCancelsATradeThatPrecedesItsCreation`.
- **Cost.** One row for each open trade with an unknown counterparty.
