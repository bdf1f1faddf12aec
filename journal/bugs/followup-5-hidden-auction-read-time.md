# followup-5: a cancelled, unannounced auction took longer to read than an unused ID

- **Found by** a model trying earlier leads: 0.14 to 0.21 ms in the median of 5,000 reads, 3 of 3. Promise DR-6. The fix of [sold-auction-is-not-found](sold-auction-is-not-found.md) caused it.
- **Cause.** Only an ended auction was looked up in the archive, on another goroutine.
- **Fix.** An open hidden auction, and an unused ID of a drop's auction, make the same lookup.
- **Cost.** One point read for each such request. A record that is found, or is still in memory, can take a different time than a miss.
- **Test.** `TestHiddenAuctionsAndUnusedIDsAllReadTheStore`.
