package buydate

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

func TestOnlyANodeOfTheBuyersRegionDatesABuy(t *testing.T) {
	t.Parallel()
	const originalDate = localtest.StartTime - 1000
	for name, testCase := range map[string]struct {
		version        format.Version
		node, origin   topology.NodeID
		expectedDate   hlc.Timestamp
		expectedMarked bool
	}{
		"submitted in the region":     {format.Latest, 1, 0, originalDate, false},
		"forwarded inside the region": {format.Latest, 1, 2, originalDate, false},
		"submitted in another region": {format.Latest, 4, 0, 0, false},
		"entering the region":         {format.Latest, 1, 4, localtest.StartTime, false},
		"version 3, submitted":        {format.Version3, 4, 0, originalDate, true},
		"version 3, entering":         {format.Version3, 1, 4, originalDate, false},
	} {
		node := localtest.NewNode(localtest.NewWorld(), testCase.node)
		node.World.ClusterVersion = testCase.version
		peers := peer.NewSet(node, nil)
		peers.InstallWorld()
		buy := command.Command{Operation: command.OperationBuyDrop, Target: 1, ReceivedAt: originalDate}
		call := &rpc.Call{Shard: localtest.EastShard, Attempt: rpc.Attempt{Origin: testCase.origin}}
		call.SetCommand(buy.Append(nil))
		NewDater(node, peers, func(shard topology.ShardID) bool { return shard.Region() == node.Region }).DateCall(call)
		if err := buy.Decode(call.Command); err != nil || buy.ReceivedAt != testCase.expectedDate || buy.IsDatedByOtherCell != testCase.expectedMarked {
			t.Errorf("%s: received_at=%d is_marked=%t error=%v, expected %d and %t", name, buy.ReceivedAt, buy.IsDatedByOtherCell, err, testCase.expectedDate, testCase.expectedMarked)
		}
	}
}
