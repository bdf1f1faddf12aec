package server

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// shardSilenceTimeout exceeds a round trip to any region, and an election.
	shardSilenceTimeout = 500 * time.Millisecond
	// A stream tracks its shards from trackedWindowShare of its bounds on outstanding calls, and refuses the calls of silent ones from refusedWindowShare.
	trackedWindowShare, refusedWindowShare = 0.125, 0.5
)

var errSilentShard = protocol.NewErrorf(command.CodeOverloaded, "the shard has not answered for %v, and half of the stream's limit of outstanding requests is in use", shardSilenceTimeout)

// silentShards keeps the calls of unavailable shards from filling a stream's window before the router refuses them.
// It has each shard that has been sent a call since its last answer, and is nil for a stream with few outstanding calls.
type silentShards map[topology.ShardID]shardSilence

// shardSilence has the times of the first and the last call that have no answer.
type shardSilence struct{ firstSentAt, lastSentAt time.Duration }

// admitCall lets one call for a silent shard pass in each shardSilenceTimeout, whose answer ends the refusals.
func (s silentShards) admitCall(shard topology.ShardID, windowShare float64, now time.Duration) bool {
	silence, exists := s[shard]
	if !exists {
		silence.firstSentAt = now
	} else if windowShare >= refusedWindowShare && now-silence.firstSentAt > shardSilenceTimeout && now-silence.lastSentAt < shardSilenceTimeout {
		return false
	}
	s[shard] = shardSilence{silence.firstSentAt, now}
	return true
}

func (s silentShards) recordAnswers(calls []*rpc.Call) {
	if len(s) == 0 {
		return
	}
	for _, call := range calls {
		// The node itself refuses calls, or gives up on them, without an answer of the shard.
		outcome := call.Result.GetOutcome()
		if call.Leader != 0 || !call.Charge.HasHandler && outcome != command.OutcomeRefused && outcome != command.OutcomeUnknown {
			delete(s, call.Shard)
		}
	}
}

// refuseSilentShards moves the calls that silentShards refuses from backendCalls to failedCalls. The caller holds the mutex.
func (r *batchReader) refuseSilentShards() {
	windowShare := r.getWindowShare()
	if windowShare < trackedWindowShare {
		r.silentShards = nil
		return
	} else if r.silentShards == nil {
		r.silentShards = silentShards{}
	}
	now := time.Since(r.server.startedAt)
	r.backendCalls = slices.DeleteFunc(r.backendCalls, func(call *rpc.Call) bool {
		if r.silentShards.admitCall(call.Shard, windowShare, now) {
			return false
		}
		r.server.shedCount.Add(1)
		r.addFailedCall(call, errSilentShard)
		return true
	})
}
