package router

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
)

func TestForwardedCallIsChargedWhatItUsedFromVersion5(t *testing.T) {
	t.Parallel()
	for version, expected := range map[format.Version]uint32{format.Version4: 0, format.Version5: 900} {
		w := newTestWorld(t, 0)
		w.nodes[3].router.node.World.ClusterVersion = version
		w.electLeader(3, 1)
		w.submitWrite(localtest.EastShard)
		w.nodes[3].accepted[0].Charge.Used, w.nodes[3].accepted[0].HasWaited = 900, true
		w.answerCall(3, command.CodeOverloaded)
		if call := w.nodes[1].completed[0]; call.Charge.Used != expected || !call.HasWaited {
			t.Errorf("version=%d: used=%d has_waited=%t, expected %d and true", version, call.Charge.Used, call.HasWaited, expected)
		}
	}
}
