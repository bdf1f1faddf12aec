# pause-evicted-by-pauses: 128 repeated pauses evict the start of a missed pause

**Found by** a model fixing the history of actions, in a test of the state machine. Promise DR-4. It is the remainder of [pause-evicted-by-resumptions](pause-evicted-by-resumptions.md).

**How it showed.** A region was down while a pause was repeated 130 times, and first heard from a third region. Its auction lost the first 8 s.

**Cause.** The history has 128 actions, and each repeated pause had a period of its own.

**Fix**, in version 3. If a full history has over 48 final pauses that directly follow another, it evicts the shortest of them, whose period joins the previous one.
A merge therefore compares the final periods of the two histories, and no longer their actions.

**Rejected on paper.** Evicting a repeated pause whenever there is one. In a history of distinct pauses that would select a long one, which a concurrent resumption may precede.

**Cost.** If a concurrent resumption just before an evicted pause arrives, that pause is missing until its own message arrives. It was the shortest of at least 49.

**Open.** A region that misses more than 64 separate pauses, or 32 if they were repeated, and first hears from a third region, still counts only the latest. A larger history only moves that limit. `TestFirstOfManySeparateMissedPausesIsListed` is the expected failure.

**Tests.** `TestRepeatedActionsEvictNoMissedPause/PAUSE`, `TestRepeatedPausesAroundDowntimeCountInFull` and `TestMergesOfRepeatedActionsListExactlyThePausedTime` fail without the fix.
On real processes, a pause of 22.4 s added 14.0 s before the fix, and 22.5 s with it.

**Fixed** from cluster version 4, which [dates no control](../drop-controls.md). `TestDropScripts` has the schedule, and replaces the expected failure.
