package recovery

import (
	"sort"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// ChannelState is what a trace reads of a shard. *economy.State has the methods.
type ChannelState interface {
	GetTimestamp() hlc.Timestamp
	Outbox() *outbox.Outbox
	Inbox() *outbox.Inbox
}

// channelCounts are a shard's numbers of messages in one lane with one peer. None decreases.
type channelCounts struct{ sent, acknowledged, applied uint64 }

// isAheadOf reports whether the counts follow from entries that the peer lacks while it has peerCounts.
func (c channelCounts) isAheadOf(peerCounts channelCounts) bool {
	return c.applied > peerCounts.sent || c.acknowledged > peerCounts.applied
}

type channelSample struct {
	timestamp hlc.Timestamp
	channelCounts
}

// ChannelTrace has the changes to one shard's channels with the other lost shards during a replay.
// No entry names its dependencies, but two traces show them.
type ChannelTrace struct {
	shard topology.ShardID
	// start is the timestamp up to which one sample stands for all entries.
	start hlc.Timestamp
	// samples has, for each peer and lane, the first state and then each change.
	samples map[topology.ShardID]*[outbox.LaneCount][]channelSample
}

func newChannelTrace(shard topology.ShardID, lostShards []topology.ShardID, start hlc.Timestamp) *ChannelTrace {
	t := &ChannelTrace{shard: shard, start: start, samples: map[topology.ShardID]*[outbox.LaneCount][]channelSample{}}
	for _, peer := range lostShards {
		if peer != shard {
			t.samples[peer] = new([outbox.LaneCount][]channelSample)
		}
	}
	return t
}

// RecordState takes the shard's state before each entry with that entry's timestamp, and after the last with archive.Latest.
func (t *ChannelTrace) RecordState(state ChannelState, nextTimestamp hlc.Timestamp) {
	if nextTimestamp <= t.start {
		return
	}
	for peer, lanes := range t.samples {
		for lane := range outbox.LaneCount {
			if lane.IsStaging() {
				continue
			}
			counts := channelCounts{applied: state.Inbox().GetHighWaterMark(peer, lane)}
			counts.acknowledged, counts.sent = state.Outbox().GetRange(peer, lane)
			if samples := lanes[lane]; len(samples) == 0 || samples[len(samples)-1].channelCounts != counts {
				lanes[lane] = append(samples, channelSample{state.GetTimestamp(), counts})
			}
		}
	}
}

// findFirstDependent returns the timestamp of the first sample that depends on an entry of other after otherCut, or archive.Latest.
// If otherCut precedes other's first sample, the result can be too late until other is replayed again.
func (t *ChannelTrace) findFirstDependent(other *ChannelTrace, otherCut hlc.Timestamp) hlc.Timestamp {
	first := archive.Latest
	if t == other {
		return first
	}
	for lane, samples := range t.samples[other.shard] {
		otherSamples := other.samples[t.shard][lane]
		if len(otherSamples) == 0 {
			continue
		}
		keptCount := sort.Search(len(otherSamples), func(index int) bool { return otherSamples[index].timestamp > otherCut })
		kept := otherSamples[max(keptCount-1, 0)].channelCounts
		if index := sort.Search(len(samples), func(index int) bool { return samples[index].isAheadOf(kept) }); index < len(samples) {
			first = min(first, samples[index].timestamp)
		}
	}
	return first
}
