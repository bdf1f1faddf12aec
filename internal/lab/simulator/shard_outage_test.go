package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestUnavailableShardIsRefusedAtOnceAndServesOnceItIsBack(t *testing.T) {
	t.Parallel()
	crash := func(w *largeWorld, target *machine) func() { return w.killNode(target) }
	cut := func(w *largeWorld, target *machine) func() {
		return w.network.cutLinks([]*machine{target}, w.machines, false)
	}
	pause := func(w *largeWorld, target *machine) func() { return w.pauseNode(target) }
	for name, faults := range map[string][]func(*largeWorld, *machine) func(){
		"three crashes": {crash, crash, crash}, "three pauses": {pause, pause, pause}, "three cuts": {cut, cut, cut},
		"two crashes": {crash, crash}, "two pauses": {pause, pause}, "a crash and a cut": {crash, cut}, "one of each": {crash, pause, cut},
	} {
		nodeCounts := []int{6}
		if name == "three crashes" {
			nodeCounts = append(nodeCounts, 9)
		}
		for _, nodeCount := range nodeCounts {
			t.Run(fmt.Sprintf("%s in regions of %d nodes", name, nodeCount), func(t *testing.T) {
				t.Parallel()
				runWorldWithShardCount(t, 2, nodeCount, 3, func(w *largeWorld) {
					entries := []*machine{w.machines[3], w.machines[nodeCount+3]}
					beginMints := func() (attempts []*firstAttempt) {
						for _, entry := range entries {
							request := w.newRequest(w.players[0][0], `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`)
							attempts = append(attempts, w.beginAttempt(write{request: request, entry: entry, acceptsRefusal: true}))
						}
						return attempts
					}
					var repairs []func()
					for index, target := range w.getCell()[:len(faults)] {
						repairs = append(repairs, faults[index](w, target))
					}
					for range 12 {
						beginMints()
						w.runFor(500 * time.Millisecond)
					}
					w.runFor(5 * time.Second) // The refusals need no steady traffic.
					for _, attempt := range beginMints() {
						w.requireOutcome(attempt, outcomeRefused, "unavailable")
						w.requireLatency(attempt, 0, 5*time.Millisecond)
					}
					for _, repair := range repairs {
						repair()
					}
					w.waitUntilShardsHaveLeaders([]topology.ShardID{w.shard})
					w.runFor(500 * time.Millisecond)
					for _, attempt := range beginMints() {
						w.requireOutcome(attempt, outcomeOK, "")
					}
				})
			})
		}
	}
}
