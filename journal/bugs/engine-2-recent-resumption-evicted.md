# engine-2: a full history evicted the resumption that ended a concurrent pause

- **Found by** a model testing the core, on real processes, 3 of 3. Promise DR-4. The fix of [pause-evicted-by-resumptions](pause-evicted-by-resumptions.md) caused it.
- **Symptom.** After 64 pauses of a drop, a cut-off region paused it and another resumed it. Its auctions gained 18 s instead of 3 s.
- **Cause.** Until the heal that resumption only repeated an earlier one, so it was evicted first, although it was the second newest action.
- **Fix.** No resumption among the newest 16 actions is evicted.
- **Cost.** A history [keeps fewer separate pauses](followup-2-repetitions-evict-a-pause.md). After 16 further actions during the same cut, the resumption can still be evicted: no bounded history avoids that.
- **Test.** `TestFullHistoryKeepsARecentResumptionThatEndsAConcurrentPause`.
