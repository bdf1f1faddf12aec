package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const (
	// externalTolerance is how far from its declared time a node may fail.
	externalTolerance = 5 * time.Second
	watchInterval     = 20 * time.Millisecond
	// watchMargin is added to a node's last response time to get the timeout of the next.
	watchMargin = 150 * time.Millisecond
)

// observeFault accounts for a fault that another program injects. Every part
// calls it. A link's times are taken as declared. A node's failure is observed,
// because its exemption lasts only a second.
func (f *faultRunner) observeFault(ctx context.Context, declared scenario.Fault) error {
	fault, err := f.selectTargets(ctx, declared)
	if err != nil {
		return err
	}
	start := fault.At.Duration
	if fault.Kind.IsPartial() { // The node keeps answering, so the declared time counts.
		f.clock.SleepUntil(ctx, start)
		f.timeline.AddNodeFault(measure.NodeFault{Start: start, Node: fault.nodes[0].ID, IsPartial: true})
		f.clock.SleepUntil(ctx, fault.end)
	} else if fault.Kind.IsNodeFault() {
		start = f.observeNodes(ctx, fault)
		f.clock.SleepUntil(ctx, fault.end)
	} else {
		f.clock.SleepUntil(ctx, start)
		endOutages := f.startOutages(fault, start)
		f.clock.SleepUntil(ctx, fault.end)
		endOutages()
		if f.Part.Index == 0 && fault.Kind.IsCut() {
			f.checkUnreachable(fault, start, fault.end)
		}
	}
	f.addReport(fault, start, fault.end)
	return nil
}

// observeNodes returns the time at which the first of the fault's nodes failed.
func (f *faultRunner) observeNodes(ctx context.Context, fault *activeFault) time.Duration {
	starts := make([]time.Duration, len(fault.nodes))
	var watches errgroup.Group
	for index, node := range fault.nodes {
		watches.Go(func() (err error) {
			starts[index], err = f.watchNode(ctx, node, fault.At.Duration)
			return err
		})
	}
	if err := watches.Wait(); err != nil {
		f.addFailure(fault, err)
		return fault.At.Duration
	}
	return slices.Min(starts)
}

// watchNode polls node until it misses two responses in a row, and returns the
// time at which it produced its last one.
func (f *faultRunner) watchNode(ctx context.Context, node topology.Node, declared time.Duration) (time.Duration, error) {
	var lastStatus *sunreachv1.NodeStatus
	var lastAnswered time.Duration
	timeout, missedCount := externalTolerance/2, 0
	for at := declared - externalTolerance; at < declared+externalTolerance && f.clock.SleepUntil(ctx, at); at = f.clock.Now() + watchInterval {
		sent := f.clock.Now()
		status, err := f.target.getNodeStatus(ctx, node, timeout)
		if err == nil {
			responseTime := f.clock.Now() - sent
			lastStatus, lastAnswered, timeout, missedCount = status, sent+responseTime/2, responseTime+watchMargin, 0
			continue
		}
		if lastStatus == nil {
			return 0, fmt.Errorf("node %s did not answer before the fault: %w", node.Name, err)
		}
		if missedCount++; missedCount == 1 {
			// The exemption must be known before the delayed requests complete.
			f.addExemption(node, lastStatus, lastAnswered)
		} else {
			return lastAnswered, nil
		}
	}
	return 0, fmt.Errorf("node %s kept answering within %v of the declared time", node.Name, externalTolerance)
}
