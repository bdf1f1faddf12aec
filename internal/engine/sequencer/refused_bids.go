package sequencer

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// A shard logs the refusals of bids on at most maxRefusedBidTargetCount auctions in a refusedBidInterval, each once.
const (
	refusedBidInterval       = 500 * time.Millisecond
	maxRefusedBidTargetCount = 128
)

// refusedBids has the auctions on which the leader has refused a bid, so that they stay open for its retry.
type refusedBids struct {
	// targets are those since startedAt, of which the first loggedCount are in an entry.
	targets     []uint64
	loggedCount int
	startedAt   time.Duration
}

// recordRefusal ignores a write that is no bid.
func (r *refusedBids) recordRefusal(header *command.Header, now time.Duration) {
	if header.Operation != command.OperationBid {
		return
	}
	if now-r.startedAt >= refusedBidInterval {
		r.targets, r.loggedCount, r.startedAt = slices.Delete(r.targets, 0, r.loggedCount), 0, now
	}
	if len(r.targets) < maxRefusedBidTargetCount && !slices.Contains(r.targets, header.Target) {
		r.targets = append(r.targets, header.Target)
	}
}

func (r *refusedBids) addToEntry(builder *economy.EntryBuilder) {
	for _, target := range r.targets[r.loggedCount:] {
		builder.AddRefusedBid(target)
	}
	r.loggedCount = len(r.targets)
}
