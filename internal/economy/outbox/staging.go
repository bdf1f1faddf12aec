package outbox

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// A shard learns of a heal at least a round trip late, so the last transfers that
// it makes to an "unreachable" region are already new ones, and must not queue
// behind the backlog. All transfers to such a region therefore start in a staging
// lane, for one to two periods. A staged message is never sent, which is what
// makes it safe to move it to another lane.
const stagingPeriod = hlc.Timestamp(500 * time.Millisecond / time.Microsecond)

// GetStagingLane returns the lane for a transfer to a region that is unreachable at now.
func GetStagingLane(now hlc.Timestamp) Lane { return laneStagingEven + Lane(now/stagingPeriod&1) }

// IsStaging reports whether the lane's messages wait for another lane instead of being sent.
func (l Lane) IsStaging() bool { return l.isTransferStaging() || l == LaneDeferred }

func (l Lane) isTransferStaging() bool { return l == laneStagingEven || l == laneStagingOdd }

// GetStagedRegions returns the destinations of the staged messages.
func (o *Outbox) GetStagedRegions() topology.RegionSet { return o.stagedRegions }

// HasReleasableMessages reports whether any staged message is for a reachable region.
func (o *Outbox) HasReleasableMessages(unreachable topology.RegionSet) bool {
	return o.stagedRegions&^unreachable != 0
}

// ReleaseStaged moves the staged messages for reachable regions to LaneTransfer,
// and those that have waited a full period to LaneBacklog. It runs before each
// entry; previous is the timestamp of the entry before.
func (o *Outbox) ReleaseStaged(previous, now hlc.Timestamp, unreachable topology.RegionSet) {
	elapsedPeriodCount := now/stagingPeriod - previous/stagingPeriod
	if o.stagedRegions == 0 || elapsedPeriodCount == 0 && !o.HasReleasableMessages(unreachable) {
		return
	}
	o.stagedRegions = 0
	// Appending can insert channels, so the moves follow the scan.
	var staged []Channel
	for candidate := range o.NonEmptyChannels() {
		if candidate.Lane.isTransferStaging() {
			staged = append(staged, candidate)
		}
	}
	for _, source := range staged {
		switch region := source.Destination.Region(); {
		case !unreachable.Contains(region):
			o.moveMessages(source, LaneTransfer)
		case elapsedPeriodCount > 1 || elapsedPeriodCount == 1 && source.Lane == GetStagingLane(now):
			o.moveMessages(source, LaneBacklog)
		default:
			o.stagedRegions = o.stagedRegions.With(region)
		}
	}
}

func (o *Outbox) moveMessages(source Channel, lane Lane) {
	for _, message := range o.Messages(source.Destination, source.Lane) {
		o.Append(source.Destination, lane, message)
	}
	o.Acknowledge(source.Destination, source.Lane, source.Last)
}
