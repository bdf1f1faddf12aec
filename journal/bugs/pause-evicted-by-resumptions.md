# pause-evicted-by-resumptions: 128 resumptions evict a missed pause

**Found by** a model testing 9c229ca, which caused it, on real processes. Promise DR-4.

**How it showed.** A region was down during a pause of 8 s and 128 resumptions. Its auction got no extension.

**Cause.** A response filled the history, which then evicted the queued pause as its oldest action.

**Fix**, in version 3. A full history first evicts a resumption that ends no known pause: the one that the next action follows soonest.

**Rejected on paper.** Adding a pause before its eviction: an outdated definition would add old pauses again.

**Cost.** A concurrent pause that arrives after the eviction counts until the next remaining action.

**Test.** `TestRepeatedActionsEvictNoMissedPause/RESUME`.
