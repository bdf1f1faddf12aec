# Reads of a drop's auctions, and bids, were refused at its announcement

- **Found by** a model testing [the wait at an announcement](drop-read-precedes-own-purchase.md), which made it frequent. It polled 200 auctions without any fault, and about 100 of 12,000 reads were `unavailable`. Promise FM-6.
- **Cause.** A shard that still hides an auction asks the drop's creator. If the creator had announced the drop by the time it answered, the shard refused the request as if it had missed the drop.
- **Fix.** A shard that has the drop executes the request once more. The script had no refusal in two runs.
- **Cost.** Such a bid takes a second log entry.
- **Test.** `TestRequestWhoseLookupSpansTheAnnouncementIsNotRefused`.
