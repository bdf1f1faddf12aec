package economytest

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/market"
)

const (
	// OutageStepDuration is the virtual time of one step of an OutageModel.
	OutageStepDuration = 500 * time.Millisecond
	// MaxDelayStepCount bounds the delay of a packet.
	MaxDelayStepCount = 2
	// DeliveryStepCount bounds the delivery of a message, which is sent at the end of a step.
	DeliveryStepCount = MaxDelayStepCount + 1
	// MaxSyncStepCount bounds two syncs, because downtime during a sync causes a second one.
	MaxSyncStepCount = int(2*market.SyncTimeout/OutageStepDuration) + 1
	// OutageRegionCount is the number of regions of DefaultLayout.
	OutageRegionCount = 3
)

// ModelSwitchChange is one write of the trading switch.
type ModelSwitchChange struct {
	Origin      topology.RegionID
	IsEnabled   bool
	StepIndex   int
	DeliveredTo topology.RegionSet
	// UncertainIn has the regions that may first get a later change, whose origin lacked this one.
	UncertainIn topology.RegionSet
}

// ModelStep is the state of an OutageModel during one step.
type ModelStep struct {
	Period market.Period
	// Change is the latest one, so it has the true value of the switch.
	Change           *ModelSwitchChange
	Stopped, Syncing topology.RegionSet
}

// OutageModel records the true value of the trading switch and the faults of a world.
type OutageModel struct {
	*World
	AllShards []*Shard
	Stopped   topology.RegionSet
	Changes   []*ModelSwitchChange
	Steps     []ModelStep
	// ConnectedStepCounts says for how long each link has been up. A region's link to itself is up while it runs.
	ConnectedStepCounts [OutageRegionCount][OutageRegionCount]int
	InitialDeadlines    map[uint64]hlc.Timestamp
	Failure             error
}

// SetFaults replaces the sets of stopped and of partitioned regions.
func (m *OutageModel) SetFaults(stopped, partitioned topology.RegionSet) {
	m.RestoreLinks()
	m.Stopped, m.Isolated, m.isPartitionDetected = stopped, stopped|partitioned, true
	m.Shards = slices.DeleteFunc(slices.Clone(m.AllShards), func(shard *Shard) bool { return stopped.Contains(shard.ID.Region()) })
	for _, shard := range m.Shards {
		m.CommitEntry(shard)
	}
}
