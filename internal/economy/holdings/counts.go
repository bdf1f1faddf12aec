package holdings

// SumCounts adds every player's counters to sums, for the object IDs that it has. It visits every player.
func (h *Holdings) SumCounts(sums map[uint64]int64) {
	for owner := range h.players.All {
		for id, count := range h.counts.All(h.getExtension(owner).counts) {
			if _, isSummed := sums[id]; isSummed {
				sums[id] += int64(*count)
			}
		}
	}
}
