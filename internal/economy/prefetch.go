package economy

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/wire"
)

// prefetchWindow is the number of commands and messages whose records are loaded
// together. Their pages must fit in the TLB until they are used.
const prefetchWindow = 64

// prefetcher loads the records that the next steps of an entry will use into
// the processor's cache. It has no influence on any result.
//
// Reaching a balance takes three dependent loads: index slot, row, stack block.
// In a large shard each misses the cache and the TLB, and together they cost
// more than the rules. The processor overlaps misses that are independent, so
// the prefetcher makes one short pass over a window for each level.
// journal/apply-performance.md has the measurements.
type prefetcher struct {
	// steps has one element per command or message of the entry, in order.
	steps     []prefetchStep
	stepIndex int
	// owners has the players of the current window, and owner is the current
	// step's. Players are never removed, so these stay valid.
	owners [prefetchWindow]*playerRow
	owner  *playerRow
	// checksum consumes the loaded values, so that the compiler keeps the loads.
	checksum uint64
}

type prefetchStep struct {
	// key is zero for a message.
	key command.KeyID
	// listingID is set for a request, whose account is then the seller's.
	account, listingID uint64
}

// planPrefetch lists the steps of an entry's parts.
func (s *State) planPrefetch() {
	steps := s.prefetch.steps[:0]
	for index := range s.parts {
		switch part := &s.parts[index]; part.kind {
		case partCommand:
			header := wire.NewDecoder(part.command)
			steps = append(steps, prefetchStep{key: command.ReadKeyID(&header), account: command.ReadPlayer(&header).Account})
		case partMessages:
			steps = appendMessageSteps(steps, &part.batch)
		}
	}
	s.prefetch.steps, s.prefetch.stepIndex = steps, 0
}

func appendMessageSteps(steps []prefetchStep, batch *outbox.Batch) []prefetchStep {
	var header message
	for encoded := range batch.Messages() {
		decoder := wire.NewDecoder(encoded)
		if header.decodeHeader(&decoder); header.kind == messageRequest {
			steps = append(steps, prefetchStep{listingID: header.target})
		} else {
			steps = append(steps, prefetchStep{account: header.player.Account})
		}
	}
	return steps
}

// advancePrefetch precedes each step. A duplicate message takes no step, which
// only makes the prefetch late.
func (s *State) advancePrefetch() {
	p := &s.prefetch
	if p.stepIndex%prefetchWindow == 0 {
		s.prefetchSteps(p.steps[p.stepIndex:min(p.stepIndex+prefetchWindow, len(p.steps))])
	}
	p.owner = p.owners[p.stepIndex%prefetchWindow]
	p.stepIndex++
}

func (s *State) prefetchSteps(steps []prefetchStep) {
	checksum := s.prefetchListings(steps)
	for index := range steps {
		checksum += s.players.index.Prefetch(steps[index].account)
	}
	for index := range steps {
		checksum += s.keys.Prefetch(steps[index].key)
	}
	owners := s.prefetch.owners[:len(steps)]
	for index := range steps {
		owners[index] = s.players.find(steps[index].account)
	}
	for _, owner := range owners {
		if owner != nil {
			checksum += owner.key
		}
	}
	for _, owner := range owners {
		if owner != nil {
			checksum += uint64(s.stacks.Prefetch(owner.value.stacks))
		}
	}
	s.prefetch.checksum += checksum
}

// prefetchListings loads the listings that requests name, and sets their steps' accounts.
func (s *State) prefetchListings(steps []prefetchStep) (checksum uint64) {
	for index := range steps {
		if steps[index].listingID != 0 {
			checksum += s.listings.index.Prefetch(steps[index].listingID)
		}
	}
	var targets [prefetchWindow]*listingRow
	for index := range steps {
		if steps[index].listingID != 0 {
			targets[index] = s.listings.find(steps[index].listingID)
		}
	}
	for index, target := range targets[:len(steps)] {
		if target != nil {
			steps[index].account = target.value.Seller.Account
			checksum += uint64(target.value.UnitPrice + target.value.HighestBid + target.value.deposit + target.value.counted.bid)
		}
	}
	return checksum
}
