package outbox

import (
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Target is a channel that an Append is expected to use.
type Target struct {
	id channelID
	// found is set by PrefetchChannel, unless the channel is new.
	found *channel
}

// NewTarget returns the Target of a channel.
func NewTarget(destination topology.ShardID, lane Lane) Target {
	return Target{id: newChannelID(destination, lane)}
}

// PrefetchChannel queues what Target.PrefetchEnd reads.
func (o *Outbox) PrefetchChannel(queue *prefetch.Queue, target *Target) {
	if target.found = o.channelsByID.findChannel(target.id); target.found != nil {
		prefetch.AddValue(queue, target.found)
	}
}

// PrefetchEnd queues the memory that the channel's next message is written to.
func (t *Target) PrefetchEnd(queue *prefetch.Queue) {
	const typicalMessageSizeBytes = 64
	if t.found != nil {
		prefetch.AddIndirect(queue, &t.found.pages, max(len(t.found.pages)-1, 0), 1)
		prefetch.AddIndirect(queue, &t.found.spare, 0, typicalMessageSizeBytes)
	}
}
