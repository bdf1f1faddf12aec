package sequencer

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/worker/workertest"
)

func TestEachWaitIsAddedToItsStage(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.proposeWrite(1, workertest.MintGold)
	s.finishCycle()
	node := s.replica.Node
	var commitDuration time.Duration
	s.sequencer.shared.OnCommit = func(_ topology.ShardID, _ []byte, proposedAt, now time.Duration) { commitDuration = now - proposedAt }
	buy := s.replica.NewWrite(t, 2, fmt.Sprintf(`buy {listing_id: %d quantity: 1 currency: "gold" max_unit_price: 5}`, topology.NewObjectID(localtest.WestShard, 1)))
	read := s.replica.NewPlayerRead()
	buy.Wait, read.SubmittedAt = time.Second, node.Now

	localtest.AdvanceTime(node, time.Millisecond)
	s.sequencer.AcceptCall(buy)
	s.sequencer.AcceptCall(read)
	localtest.AdvanceTime(node, 2*time.Millisecond)
	s.sequencer.Propose(false)
	s.sequencer.RequestReads()
	localtest.AdvanceTime(node, 4*time.Millisecond)
	s.status.ConfirmedReadTicket = s.lastTicket
	s.finishCycle()
	localtest.AdvanceTime(node, 8*time.Millisecond)

	for call, expected := range map[*rpc.Call]map[string]int64{
		buy:  {"leader_wait": 1, "queue": 2, "commit": 4, "remote_shard": 8},
		read: {"leader_wait": 1, "read_index": 6, "queue": 8},
	} {
		call.EndStages(node.Now)
		actual := map[string]int64{}
		for stage := range rpc.StageCount {
			if duration := call.GetStageDuration(stage); duration > 0 {
				actual[stage.String()] = duration.Milliseconds()
			}
		}
		if !maps.Equal(actual, expected) {
			t.Errorf("milliseconds = %v, expected %v", actual, expected)
		}
	}
	if commitDuration != 4*time.Millisecond {
		t.Errorf("OnCommit got duration=%v, expected 4ms", commitDuration)
	}
}
