package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const (
	// minObservableCut is the shortest cut that is sure to hold back a heartbeat.
	minObservableCut = 500 * time.Millisecond
	// minDetectedCut is the shortest cut that a status sample is sure to show.
	minDetectedCut = 4 * time.Second
)

// processSteps lists, for each fault of a process or its disk, the steps at its start and its end.
var processSteps = map[scenario.FaultKind]struct{ start, end []cluster.FaultKind }{
	scenario.FaultKill:      {[]cluster.FaultKind{cluster.FaultKill}, []cluster.FaultKind{cluster.FaultRestart}},
	scenario.FaultKillCell:  {[]cluster.FaultKind{cluster.FaultKill}, []cluster.FaultKind{cluster.FaultRestart}},
	scenario.FaultKillWorld: {[]cluster.FaultKind{cluster.FaultKill}, []cluster.FaultKind{cluster.FaultRestart}},
	scenario.FaultTerminate: {[]cluster.FaultKind{cluster.FaultTerminate}, []cluster.FaultKind{cluster.FaultRestart}},
	scenario.FaultPause:     {[]cluster.FaultKind{cluster.FaultPause}, []cluster.FaultKind{cluster.FaultResume}},
	scenario.FaultWipe:      {[]cluster.FaultKind{cluster.FaultWipe}, []cluster.FaultKind{cluster.FaultRestart}},
	scenario.FaultCorrupt:   {[]cluster.FaultKind{cluster.FaultFlipBit}, []cluster.FaultKind{cluster.FaultRestart}},
	scenario.FaultTruncate:  {[]cluster.FaultKind{cluster.FaultTearTail}, []cluster.FaultKind{cluster.FaultRestart}},
	scenario.FaultRollback: {
		[]cluster.FaultKind{cluster.FaultSaveDisk, cluster.FaultRestart},
		[]cluster.FaultKind{cluster.FaultRestoreDisk, cluster.FaultRestart},
	},
}

func (f *faultRunner) injectNodeFault(ctx context.Context, fault *activeFault) error {
	f.exemptNodes(ctx, fault.nodes)
	steps, isProcessFault := processSteps[fault.Kind]
	if !isProcessFault {
		return f.holdCut(ctx, fault, newNodeCut(fault), fault.end)
	}
	if err := f.applySteps(ctx, fault.nodes, steps.start); err != nil {
		return err
	}
	if fault.Kind == scenario.FaultPause {
		f.checkPaused(ctx, fault, fault.end)
	}
	end := fault.end
	if fault.Kind == scenario.FaultRollback {
		// The copy is old only once the node has rejoined and acknowledged more.
		if err := f.waitForRecovery(ctx, fault); err != nil {
			return err
		}
		end = max(end, f.clock.Now()+time.Second)
	}
	f.clock.SleepUntil(ctx, end)
	if fault.Kind == scenario.FaultRollback {
		f.exemptNodes(ctx, fault.nodes)
	}
	// A cancelled run must not leave a running world with the fault.
	return f.applySteps(context.WithoutCancel(ctx), fault.nodes, steps.end)
}

// checkPaused checks that the fault's node does not answer, unless that would delay its resumption at end.
func (f *faultRunner) checkPaused(ctx context.Context, fault *activeFault, end time.Duration) {
	const signalDelay, maxSilenceTimeout = 20 * time.Millisecond, 100 * time.Millisecond
	f.clock.SleepUntil(ctx, min(f.clock.Now()+signalDelay, end))
	if _, err := f.target.getNodeStatus(ctx, fault.nodes[0], min(maxSilenceTimeout, end-f.clock.Now())); err == nil {
		f.addFailure(fault, errors.New("the node still answers"))
	}
}

func (f *faultRunner) applySteps(ctx context.Context, nodes []topology.Node, steps []cluster.FaultKind) error {
	var injections errgroup.Group
	for _, node := range nodes {
		injections.Go(func() error {
			for _, step := range steps {
				if err := f.target.injector.InjectFault(ctx, cluster.Fault{Kind: step, Target: node.Name}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return injections.Wait()
}

// exemptNodes starts the exemption of nodes that are about to fail.
func (f *faultRunner) exemptNodes(ctx context.Context, nodes []topology.Node) {
	if !f.scenario.HasFaultExemptions {
		return
	}
	statuses := make([]*sunreachv1.NodeStatus, len(nodes))
	for index, node := range nodes {
		// A node that does not answer leads nothing.
		statuses[index], _ = f.target.getNodeStatus(ctx, node, statusTimeout)
	}
	for index, node := range nodes {
		f.addExemption(node, statuses[index], f.clock.Now())
	}
}

func (f *faultRunner) addExemption(node topology.Node, status *sunreachv1.NodeStatus, start time.Duration) {
	exemption := measure.NodeFault{Start: start, Node: node.ID}
	for _, replica := range status.GetReplicas() {
		if replica.GetState() == admin.StateLeader {
			exemption.Shards = append(exemption.Shards, topology.ShardID(replica.GetShard()))
		}
	}
	f.timeline.AddNodeFault(exemption)
}

func newNodeCut(fault *activeFault) cluster.Fault {
	cut := cluster.Fault{Target: fault.nodes[0].Name, IsOneWay: fault.Kind == scenario.FaultMuteNode}
	if members := fault.cells[0].Nodes; fault.Kind == scenario.FaultCutPeer {
		cut.Peer = members[(slices.Index(members, fault.nodes[0])+1)%len(members)].Name
	}
	return cut
}

func (f *faultRunner) injectLinkFault(ctx context.Context, fault *activeFault) error {
	cut := cluster.Fault{Target: fault.Region}
	if fault.Kind != scenario.FaultIsolateRegion {
		cut = cluster.Fault{Target: fault.Link[0], Peer: fault.Link[1], IsOneWay: fault.Kind == scenario.FaultCutOneWay}
	}
	defer f.startOutages(fault, f.clock.Now())()
	switch fault.Kind {
	case scenario.FaultDegrade:
		emulator, link := f.target.cluster.GetEmulator(), fault.links[0]
		original := emulator.GetConditions(link[0], link[1])
		emulator.SetConditions(link[0], link[1], convertConditions(fault.Conditions, original.RoundTrip))
		f.clock.SleepUntil(ctx, fault.end)
		emulator.SetConditions(link[0], link[1], original)
		return nil
	case scenario.FaultFlap:
		for at := fault.At.Duration; at < fault.end && f.clock.SleepUntil(ctx, at); at += 2 * fault.Period.Duration {
			if err := f.holdCut(ctx, fault, cut, min(at+fault.Period.Duration, fault.end)); err != nil {
				return err
			}
		}
		return nil
	default:
		return f.holdCut(ctx, fault, cut, fault.end)
	}
}

// startOutages tells the generator that the fault's links are disturbed, until the returned function is called.
func (f *faultRunner) startOutages(fault *activeFault, start time.Duration) (endOutages func()) {
	var enders []func(time.Duration)
	for _, link := range fault.links {
		enders = append(enders, f.timeline.StartOutage(link[0], link[1], start, fault.Kind.IsCut()))
	}
	return func() {
		for _, endOutage := range enders {
			endOutage(f.clock.Now())
		}
	}
}

// holdCut applies cut until end, and checks that it held traffic back.
func (f *faultRunner) holdCut(ctx context.Context, fault *activeFault, cut cluster.Fault, end time.Duration) error {
	var previousHeldBytes uint64
	if f.target.cluster != nil {
		previousHeldBytes = f.target.cluster.GetEmulator().GetHeldBytes()
	}
	cut.Kind = cluster.FaultCut
	if err := f.target.injector.InjectFault(ctx, cut); err != nil {
		return err
	}
	start := f.clock.Now()
	f.clock.SleepUntil(ctx, end)
	cut.Kind = cluster.FaultHeal
	if err := f.target.injector.InjectFault(context.WithoutCancel(ctx), cut); err != nil {
		return err
	}
	if f.target.cluster == nil {
		f.checkUnreachable(fault, start, end)
	} else if end-start >= minObservableCut && f.target.cluster.GetEmulator().GetHeldBytes() == previousHeldBytes {
		f.addFailure(fault, errors.New("the emulator held back no traffic"))
	}
	return nil
}

// checkUnreachable checks that the nodes saw each of the fault's links down, in either direction.
func (f *faultRunner) checkUnreachable(fault *activeFault, start, end time.Duration) {
	if end-start < minDetectedCut {
		return
	}
	layout, windows := f.target.world.Regions, measure.GetWindows(start, end)
	for _, link := range fault.links {
		first, second := layout[link[0]].Name, layout[link[1]].Name
		reports := slices.Concat(f.monitor.listLinkReports(first, second, windows), f.monitor.listLinkReports(second, first, windows))
		if !slices.ContainsFunc(reports, func(report admin.LinkReport) bool { return !report.Reachable }) {
			f.addFailure(fault, fmt.Errorf("no node reported the link between %s and %s as unreachable", first, second))
		}
	}
}
