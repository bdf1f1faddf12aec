package economy

import (
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// A shard of a lost cell resumes from a prefix of its log, among shards that have lost nothing.

// MarkResumed returns the write that makes checkpoint start a new epoch with its first entry, as MarkRestored does.
// It keeps RestoredAt, which identifies the world's last restore, and which drops compare between shards.
// The timestamp becomes that of the cut, so that the marked checkpoints are a cut themselves.
// lastDropIDs has GetLastDropID of every shard after the loss. It must be empty before format.Version5.
func MarkResumed(shard topology.ShardID, checkpoint kv.Reader, cut hlc.Timestamp, lastDropIDs []uint64) (*kv.Batch, error) {
	s, err := readHeader(shard, checkpoint)
	if err != nil {
		return nil, err
	}
	s.isRestored, s.context.IsResumed, s.context.Clock.Timestamp = true, true, cut
	s.context.LastDropIDs = slices.Sorted(slices.Values(lastDropIDs))
	batch := &kv.Batch{}
	batch.Set(headerKey, s.appendHeader(nil))
	return batch, nil
}

// GetLastDropID returns a bound of the IDs of the drops that the shard has created, which names the shard.
func (s *State) GetLastDropID() uint64 { return s.context.IDs.GetLastID(objectid.Drop) }

// CheckDependencies returns an error if one of resumed lacks an entry that another of them
// depends on, or a shard with one of positions, which is keyed by the resumed shard.
func CheckDependencies(resumed []*State, positions map[topology.ShardID][]outbox.ChannelPosition) error {
	for _, s := range resumed {
		layout, shard := s.GetLayout(), s.GetShard()
		if s.IsHalted() {
			return fmt.Errorf("shard %s had halted", layout.FormatShard(shard))
		}
		// A surviving cell can have a replica of a lost shard that was moving. The restore discards that.
		checked := slices.DeleteFunc(slices.Clone(positions[shard]), func(position outbox.ChannelPosition) bool {
			return slices.ContainsFunc(resumed, func(other *State) bool { return other.GetShard() == position.Peer })
		})
		for _, other := range resumed {
			if other != s {
				checked = other.AppendChannelPositions(checked, shard)
			}
		}
		for _, position := range checked {
			if position.IsAheadOf(s.messages.Outbox, s.inbox) {
				return fmt.Errorf("shard %s depends on entries of shard %s that are not stored", position.Peer, shard)
			}
		}
	}
	return nil
}

// AppendChannelPositions appends what the shard has committed about each channel with remote that has been used.
func (s *State) AppendChannelPositions(positions []outbox.ChannelPosition, remote topology.ShardID) []outbox.ChannelPosition {
	for lane := range outbox.LaneCount {
		position := outbox.NewChannelPosition(s.Outbox(), s.Inbox(), remote, lane)
		if !lane.IsStaging() && position.Applied.Sequence+position.Acknowledged > 0 {
			positions = append(positions, position)
		}
	}
	return positions
}
