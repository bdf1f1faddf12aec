package control

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// readTimeout exceeds the time for which a node waits for a shard without a leader.
	readTimeout = 4 * time.Second
	// maxReadCount lets an election end.
	maxReadCount = 3
)

// readFailure keeps one of the errors of concurrent reads. It prefers a node's own answer to the lack of one.
type readFailure struct {
	mutex sync.Mutex
	err   error
}

func (f *readFailure) record(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if code := status.Code(f.err); err != nil && (code == codes.OK || code == codes.Unavailable || code == codes.DeadlineExceeded) {
		f.err = err
	}
}

// ReadSwitches reads each region's switches through its own nodes, or else through another region's.
func (c *Connection) ReadSwitches(ctx context.Context) (*sunreachv1.Switches, error) {
	var failure readFailure
	views := probeRegions(ctx, c, maxReadCount*readTimeout, func(ctx context.Context, service sunreachv1.EconomyServiceClient, region topology.RegionID) (*sunreachv1.Switches, bool) {
		return readRegionSwitches(region, c.UsesOnlyProfileNodes, func() (*sunreachv1.Switches, error) {
			ctx, cancel := context.WithTimeout(ctx, readTimeout)
			defer cancel()
			view, err := service.GetSwitches(ctx, &sunreachv1.GetSwitchesRequest{})
			failure.record(err)
			return view, err
		})
	})
	if switches := mergeSwitches(views); switches != nil {
		return switches, nil
	}
	return nil, failure.err
}

// readRegionSwitches repeats a read through the region's own node while it lacks one of the region's shards.
func readRegionSwitches(region topology.RegionID, isAnyNode bool, read func() (*sunreachv1.Switches, error)) (view *sunreachv1.Switches, isComplete bool) {
	for readCount := 0; readCount < maxReadCount && !isComplete; readCount++ {
		latest, err := read()
		if err != nil {
			break
		}
		view, isComplete = latest, isAnyNode || !latest.GetRegions()[region].GetUnreachable()
	}
	return view, isComplete
}

// mergeSwitches takes each region from the first of views that has it. It returns nil if all views are nil.
func mergeSwitches(views []*sunreachv1.Switches) (merged *sunreachv1.Switches) {
	for _, view := range views {
		if merged == nil {
			merged = view
		}
		for index, region := range view.GetRegions() {
			if merged.GetRegions()[index].GetUnreachable() {
				merged.Regions[index] = region
			}
		}
	}
	return merged
}

// FindDrop returns a drop from any region that has it, also while its creator is unreachable.
func (c *Connection) FindDrop(ctx context.Context, id uint64) (*sunreachv1.Drop, error) {
	drops, err := c.readDrop(ctx, id)
	if drop := cmp.Or(drops...); drop != nil {
		return drop, nil
	}
	return nil, err
}

func (c *Connection) readDrop(ctx context.Context, id uint64) ([]*sunreachv1.Drop, error) {
	var failure readFailure
	drops := probeRegions(ctx, c, readTimeout, func(ctx context.Context, service sunreachv1.EconomyServiceClient, _ topology.RegionID) (*sunreachv1.Drop, bool) {
		// Unlike get_drop, the list needs no link to the drop's creator.
		page, err := service.ListDrops(ctx, &sunreachv1.ListDropsRequest{PageSize: 1, PageToken: strconv.FormatUint(id, 10)})
		if drops := slices.Concat(page.GetDrops(), page.GetUnavailableDrops()); err == nil && len(drops) > 0 && drops[0].GetDropId() == id {
			return drops[0], true
		}
		drop, err := service.GetDrop(ctx, &sunreachv1.GetDropRequest{DropId: id})
		failure.record(err)
		return drop, err == nil
	})
	return drops, failure.err
}

func (c *Connection) readVersion(ctx context.Context, request *sunreachv1.WriteRequest) (version int64) {
	if control := request.GetControlDrop(); control != nil {
		drops, _ := c.readDrop(ctx, control.GetDropId()) // The control's response explains a missing drop.
		for _, drop := range drops {
			version = max(version, drop.GetControlVersion())
		}
		return version
	}
	change := request.GetSetSwitch()
	for _, view := range probeRegions(ctx, c, readTimeout, func(ctx context.Context, service sunreachv1.EconomyServiceClient, region topology.RegionID) (*sunreachv1.Switches, bool) {
		view, err := service.GetSwitches(ctx, &sunreachv1.GetSwitchesRequest{IncludeEnabledReasons: true})
		return view, err == nil && !view.GetRegions()[region].GetUnreachable()
	}) {
		for _, region := range view.GetRegions() {
			for _, state := range region.GetSwitches() {
				if state.GetFeature() == change.GetFeature() && state.GetReason() == change.GetReason() {
					version = max(version, state.GetChangedAt())
				}
			}
		}
	}
	return version
}
