# index2-1: after a paused cell resumed, a far region omitted the other cells' new listings

- **Found by** a model, while it fixed [fixes11a-1](fixes11a-1-first-cell-down-omits-listings.md). For about a second after the resumption, searches in oceania omitted listings of healthy cells, with `missing_regions`: 12 of 47 pages in one of four trials.
- **Cause.** A trace of the shards' watermarks refuted the first guess, that the resumed shards hold back their region's timestamp.
  One source had delivered a shard's last entry before the pause, and another sent it again, together with the first one after it.
  An update that both overlaps the log and jumps in time may follow a [rewind](K19-feed-misses-rewind.md), so the subscriber reconnected. That interrupted all 18 shards of the connection for 1 s: the redial delay, and a handshake across the WAN.
- **Fix.** The log compares the overlap's records with its own. If they are equal, it skips nothing that differs, even after a rewind, and accepts the update.
  Ignoring only that shard's update was rejected: a later one could then continue a lost entry.
- **Test.** `TestOverlapAcrossAPauseIsAcceptedOnlyIfItsChangesAreEqual`.
- **On processes.** Such reconnections fell from 4 in 14 resumptions to 0 in 20, and 18 of those 20 omitted nothing. The other two coincided with a stall of the machine, at a load average of 290, during which three worlds omitted listings at once, before their resumptions too.
- **Cost.** One comparison after a pause of a shard. No format changed.
