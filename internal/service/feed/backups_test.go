package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestStoppedCellInterruptsNoOtherCellsFeed(t *testing.T) {
	for cellIndex := range 3 {
		t.Run(fmt.Sprintf("cell_index=%d", cellIndex), func(t *testing.T) {
			t.Parallel()
			virtualtime.RunTest(t, func(t *testing.T) {
				n := startNetwork(t, buildWorld(3, 1), 0)
				n.runAndCheck(4 * time.Second)
				stoppedCell := n.world.Cells[cellIndex]
				for _, member := range stoppedCell.Nodes {
					n.stopNode(member.ID)
				}
				n.commitEntries(1500 * time.Millisecond)
				for stepIndex := range 40 {
					n.commitEntries(300 * time.Millisecond)
					oldest := hlc.FromTime(time.Now().Add(-300 * time.Millisecond))
					for id, node := range n.nodes {
						for _, shard := range listMirroredShards(n.world, id) {
							if watermark := node.mirror.GetStatus(shard.Region()).Watermarks[shard.Index()]; watermark < oldest && !slices.Contains(stoppedCell.Shards, shard) {
								t.Fatalf("in step %d, node %d has a lag of %v in shard %v, whose cell is running", stepIndex, id, time.Since(watermark.Time()), shard)
							}
						}
					}
				}
				for _, member := range stoppedCell.Nodes {
					n.startNode(member.ID)
				}
				n.runAndCheck(5 * time.Second)
			})
		})
	}
}
