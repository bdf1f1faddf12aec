package measure

import (
	"slices"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// exemptionDuration is how long after a node fault its requests are exempt.
	exemptionDuration = time.Second
	// partialExemptionDuration is how long after a partial fault all requests are exempt.
	partialExemptionDuration = 3 * time.Second
	// healedDuration is how long after its heal a link counts as recently healed.
	healedDuration = 10 * time.Second
)

// NodeFault is the start of a fault of one node, and the shards that it led.
type NodeFault struct {
	Start  time.Duration
	Node   topology.NodeID
	Shards []topology.ShardID
	// IsPartial is set if the node keeps answering.
	IsPartial bool
}

// Outage is an interval in which a link was cut or degraded. End is Infinite until it ends.
type Outage struct {
	Start, End time.Duration
	// IsCut is set if no packet made a round trip during the whole interval.
	IsCut bool
}

// Route is the node that a request was first sent to, and the shards that it needs.
type Route struct {
	Node topology.NodeID
	// HomeShard and OwnerShard are the same if the request needs one shard.
	HomeShard, OwnerShard topology.ShardID
	// IsDerived is set for a read of derived data, which needs no shard's leader.
	IsDerived bool
}

// LinkState is the state of a link during a request.
type LinkState int

// The states of a link.
const (
	LinkConnected LinkState = iota
	LinkRecentlyHealed
	LinkDisturbed
)

// Timeline is the faults so far, which decide how a sample counts. It is safe
// for concurrent use.
type Timeline struct {
	mutex      sync.RWMutex
	nodeFaults []NodeFault
	// outages is indexed by the lower and then the higher region, in order of Start.
	outages [topology.MaxRegionCount][topology.MaxRegionCount][]Outage
}

// AddNodeFault records a fault. Faults are added in order of Start.
func (t *Timeline) AddNodeFault(fault NodeFault) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.nodeFaults = append(t.nodeFaults, fault)
}

// StartOutage records an outage between two regions, and returns the function that ends it.
func (t *Timeline) StartOutage(first, second topology.RegionID, start time.Duration, isCut bool) (endOutage func(end time.Duration)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	outages := t.getOutages(first, second)
	index := len(*outages)
	*outages = append(*outages, Outage{start, Infinite, isCut})
	return func(end time.Duration) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		(*outages)[index].End = end
	}
}

func (t *Timeline) getOutages(first, second topology.RegionID) *[]Outage {
	return &t.outages[min(first, second)][max(first, second)]
}

// FindHeal returns the end of the outage between two regions that includes
// the given time. It returns that time if there is none.
func (t *Timeline) FindHeal(first, second topology.RegionID, during time.Duration) time.Duration {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, outage := range *t.getOutages(first, second) {
		if outage.Start <= during && outage.End >= during {
			return outage.End
		}
	}
	return during
}

// FindLatestCut returns the last cut between two regions that started at or before the given time.
func (t *Timeline) FindLatestCut(first, second topology.RegionID, at time.Duration) (cut Outage, found bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, outage := range slices.Backward(*t.getOutages(first, second)) {
		if outage.IsCut && outage.Start <= at {
			return outage, true
		}
	}
	return Outage{}, false
}

// GetLinkState returns the state of a link for a request that lasted from scheduled to completed.
func (t *Timeline) GetLinkState(first, second topology.RegionID, scheduled, completed time.Duration) LinkState {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	state := LinkConnected
	for _, outage := range *t.getOutages(first, second) {
		switch {
		case outage.Start > completed:
		case outage.End >= scheduled:
			return LinkDisturbed
		case scheduled-outage.End < healedDuration:
			state = LinkRecentlyHealed
		}
	}
	return state
}

// GetCountedStart returns the time from which a request's latency counts. That
// is scheduled, unless the request was sent to a failed node or needs a shard
// that the node led: then it is the end of the exemption, which may be after completed.
// A partial fault exempts every request.
func (t *Timeline) GetCountedStart(route Route, scheduled, completed time.Duration) time.Duration {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, fault := range slices.Backward(t.nodeFaults) {
		if fault.Start+partialExemptionDuration <= scheduled {
			break
		}
		if fault.IsPartial && fault.Start <= completed {
			return fault.Start + partialExemptionDuration
		}
		if fault.Start+exemptionDuration <= scheduled {
			continue
		}
		needsShard := !route.IsDerived &&
			(slices.Contains(fault.Shards, route.HomeShard) || slices.Contains(fault.Shards, route.OwnerShard))
		if fault.Start <= completed && (route.Node == fault.Node || needsShard) {
			return fault.Start + exemptionDuration
		}
	}
	return scheduled
}
