package bench

import (
	"context"
	"time"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
	"github.com/sulvane/sunreach/internal/lab/wan"
)

// injectPartialFault impairs a node that keeps answering.
func (f *faultRunner) injectPartialFault(ctx context.Context, fault *activeFault) error {
	node := fault.nodes[0]
	f.timeline.AddNodeFault(measure.NodeFault{Start: f.clock.Now(), Node: node.ID, IsPartial: true})
	switch fault.Kind {
	case scenario.FaultSlowNode:
		emulator := f.target.cluster.GetEmulator()
		emulator.SetNodeConditions(node.ID, convertConditions(fault.Conditions, 0))
		f.clock.SleepUntil(ctx, fault.end)
		emulator.SetNodeConditions(node.ID, wan.Conditions{})
	case scenario.FaultDisconnectNode:
		return f.holdCut(ctx, fault, cluster.Fault{Target: node.Name, IsInterRegionOnly: true}, fault.end)
	default:
		for at := fault.At.Duration; at < fault.end && f.clock.SleepUntil(ctx, at); at += fault.Period.Duration {
			if err := f.pauseNode(ctx, fault, min(at+fault.Pause.Duration, fault.end)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *faultRunner) pauseNode(ctx context.Context, fault *activeFault, end time.Duration) error {
	steps := processSteps[scenario.FaultPause]
	if err := f.applySteps(ctx, fault.nodes, steps.start); err != nil {
		return err
	}
	f.checkPaused(ctx, fault, end)
	f.clock.SleepUntil(ctx, end)
	return f.applySteps(context.WithoutCancel(ctx), fault.nodes, steps.end)
}
