package derived

import (
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// rejoinDuration covers the catch-up of every copy on a region after a cut.
	rejoinDuration = 30 * time.Second
	// minCutObservationCount is 5 s of them. A node that resumes after a pause finds every region unreachable for a moment.
	minCutObservationCount = int(5 * time.Second / watchInterval)
)

// rejoiningRegions are the regions that are cut off, or were so within rejoinDuration.
type rejoiningRegions struct {
	// regions is a topology.RegionSet.
	regions atomic.Uint32
	// observationCounts has the consecutive calls in which each region was unreachable.
	observationCounts [topology.MaxRegionCount]int
	unreachableAt     [topology.MaxRegionCount]time.Time
}

// observeRegions takes the regions that are unreachable now, once per watchInterval.
func (r *rejoiningRegions) observeRegions(unreachable topology.RegionSet, now time.Time) {
	var regions topology.RegionSet
	for region := range topology.RegionID(topology.MaxRegionCount) {
		if r.observationCounts[region]++; !unreachable.Contains(region) {
			r.observationCounts[region] = 0
		} else if r.observationCounts[region] >= minCutObservationCount {
			r.unreachableAt[region] = now
		}
		if now.Sub(r.unreachableAt[region]) < rejoinDuration {
			regions = regions.With(region)
		}
	}
	r.regions.Store(uint32(regions))
}
