package outbox

import (
	"iter"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// channelTable has one end of each channel, by the region of its peer, and then by that shard's index and the lane.
// Every message and acknowledgement looks one up, which takes fewer cache misses than in a map. The zero value is empty.
type channelTable[T any] [topology.MaxRegionCount][]*T

func (id channelID) getTableIndex() int {
	return id.getPeer().Index()*int(LaneCount) + int(id.getLane())
}

// findChannel returns nil for a channel that was not added.
func (t *channelTable[T]) findChannel(id channelID) *T {
	if region, index := t[id.getPeer().Region()], id.getTableIndex(); index < len(region) && id.getLane() < LaneCount {
		return region[index]
	}
	return nil
}

// addChannel takes an id with a valid lane.
func (t *channelTable[T]) addChannel(id channelID, added *T) {
	region, index := &t[id.getPeer().Region()], id.getTableIndex()
	*region = append(*region, make([]*T, max(0, index+1-len(*region)))...)
	(*region)[index] = added
}

// iterateChannels is ordered by peer and lane.
func (t *channelTable[T]) iterateChannels() iter.Seq2[channelID, *T] {
	return func(yield func(channelID, *T) bool) {
		for region, channels := range t {
			for index, found := range channels {
				if found != nil && !yield(newChannelID(topology.NewShardID(topology.RegionID(region), index/int(LaneCount)), Lane(index%int(LaneCount))), found) {
					return
				}
			}
		}
	}
}
