# A region with fast clocks bought out another region's auctions before the opening

- **Found by** a model testing drop openings on real processes. Promises TM-3, DR-10. No release has it.
- **Symptom.** Region b was 8 s fast, and region a's clocks stepped by 300 ms. Players of b bought 8 of a's 12 auctions 6 s early.
- **Cause.** Since 3296a00, an auction's shard admitted a bid if its cell might have reached the opening. After a step, that uncertainty is 10 s until the peers report.
- **Fix.** The admission is reverted, and with it the bidder's time in the message. Instead, a leader with an uncertain time defers the segment with such a bid until it has applied the opening or measured its time. To the sender, that is a network delay.
- **Not chosen.** Bounding the uncertainty by the step's size. A node sees only a lower bound of its peers' step: 300 ms looks like 5 s behind a new delay of 4.7 s. Only their next reports bound it from above.
- **Cost.** Later market messages between those two shards wait behind the bid, for about as long as the uncertainty, at most 10 s.
- **Limit.** By reading, a bid that overtakes its drop's broadcast is not deferred, so an early leader rejects it, as in the releases.
- **Tests.** `TestAuctionAdmitsNoBidBeforeItsOwnOpening`. `TestLaggingLeaderRejectsNothingAfterOpening` fails without the deferral.
