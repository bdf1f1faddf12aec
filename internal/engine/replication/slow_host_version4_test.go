package replication

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/health"
)

// avoidsLeading is all that keeps a peer of version 4 from returning a shard.
func TestSlowHostDeclinesShardsFromFasterPeersBeforeVersion5(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version4, format.Version5} {
		n := newScriptedNode(t, 1)
		h := n.host
		h.world.Regions = topology.Layout{{Name: "europe", ShardCount: 1}}
		h.SetWorld(h.world.WithClusterVersion(version))
		for range 40 {
			n.advanceTime(tickInterval)
			h.comparison.SampleWithheldTime(health.WithheldTimeMeter{StealShare: 0.35}, 0, h.monotonic+time.Second)
			n.deliver(2, 2, 0, withheldReport(0))
			n.deliver(3, 3, 0, withheldReport(35))
			n.finishTasks()
		}
		for node, expected := range map[topology.NodeID]bool{2: version == format.Version4, 3: false} {
			if header, _, err := decodeFrame(h.newFrame(h.getPeer(node), 0)); err != nil || header.avoidsLeading != expected {
				t.Errorf("in version=%d the frame to node=%d has avoids_leading=%t and error %v; expected %t", version, node, header.avoidsLeading, err, expected)
			}
		}
	}
}
