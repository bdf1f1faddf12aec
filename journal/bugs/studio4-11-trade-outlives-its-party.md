# studio4-11, reports5-4: a trade outlived its counterparty's move or erasure

- **Found by** two testers, models, on real processes.
- **Symptom.** A counterparty without an offer could close its ID. The trade stayed open with its confirmation, nobody could cancel it for that party, and after an erasure a commit sank the opener's offer.
- **Cause.** Only offers and opened trades are obligations, and nothing ended the others.
- **Rejected.** Counting invitations as obligations would let any player block another's erasure, and would not cover an invitation that is on its way.
- **Fix.** From version 5 the drain of a closed ID declines its invitations, 128 in a step, and an invitation that arrives later is declined at once. The trade's shard then cancels.
  A commit can overtake that notice. The counterparty has then given nothing, so a moved one gets the offer forwarded, and the offer to an erased one returns.
- **Tests.** `TestClosingAnIDCancelsItsTrades`, `TestTradeThatCommitsDuringAnErasureReturnsTheOffer`.
- **Cost.** One notice for each declined invitation.
- **Older trades.** The upgrade to version 5 repeats every open trade's invitation. That cancels those of IDs that are closed already, and gives one to a trade from before version 4 (clients6-5): `TestUpgradeRepeatsInvitationsAndCancelsTradesOfClosedIDs`.
