# get_player omitted a withdrawn offer while its refund was in transit

- **Found by** a model testing this release's fixes. It breaks EC-8. No release has it.
- **How it showed.** A party withdrew an offer of 100 gold and got the other's ore for nothing. While 3 MB of refunds filled the market lane, `get_player` showed 900 of 1,000 gold for 0.3 s.
- **Cause.** Since [catalog-1](catalog-1-unpaid-offer-on-first-shard.md), an unpaid offer travels in a lane for transfers. It overtook the withdrawal's settlement, and `ForgetOffer` removed the view of the withdrawn offer.
- **Fix.** An unpaid credit removes no view. Its recipient had no offer at the commit, so the settlement does that. Such credits exist only from version 3.
- **Cost.** None.
- **Test.** `TestWithdrawnOfferStaysVisibleIfUnpaidOfferOvertakesItsRefund`.
