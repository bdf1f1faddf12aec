# A region that missed the replacement of another region's nodes stayed cut off

**Found by.** A model testing the operator's tools.

**How it showed.** All nodes of region a were replaced while region b was down. After 45 s, b still had topology version 1, and a transfer had not arrived.

**Cause.** The fix of K33 admitted an unknown node only if its hello's class equalled `ClassLive`. From cluster version 2, a hello between regions also has `flagChunked`.

**Fix.** The comparison masks that flag.

**Cost.** None.

**Test.** `TestLaterNodeOfAnotherRegionIsAnswered`.
