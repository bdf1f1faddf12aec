package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

var errNoFreeTarget = errors.New("every candidate has another fault")

// selectTargets resolves a fault's nodes or links, and marks them busy. A
// fault that selects its own node, as all chaos does, avoids busy targets: a
// second fault in one cell could exceed what the guarantees cover.
func (f *faultRunner) selectTargets(ctx context.Context, fault scenario.Fault) (*activeFault, error) {
	selected := &activeFault{Fault: fault, targetName: cmp.Or(fault.Node, fault.LeaderOf), end: fault.At.Duration + fault.Duration.Duration}
	if fault.Duration.Duration == 0 {
		selected.end = f.scenario.Duration.Duration
	}
	if fault.LeaderOf != "" {
		leader, err := f.findLeader(ctx, fault.LeaderOf)
		if err != nil {
			return selected, err
		}
		selected.targetName = leader
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !fault.Kind.IsNodeFault() {
		f.selectLinks(selected)
	} else if err := f.selectNodes(selected); err != nil {
		return selected, err
	}
	isBusy := slices.ContainsFunc(selected.listTargetKeys(), func(key string) bool { return f.busyCounts[key] > 0 })
	if isBusy && fault.Node == scenario.NodeRandom {
		return selected, errNoFreeTarget
	}
	f.addBusyCounts(selected, 1)
	return selected, nil
}

func (a *activeFault) listTargetKeys() []string {
	var keys []string
	for _, cell := range a.cells {
		keys = append(keys, cell.Name)
	}
	for _, link := range a.links {
		keys = append(keys, fmt.Sprint(min(link[0], link[1]), max(link[0], link[1])))
	}
	return keys
}

func (f *faultRunner) addBusyCounts(fault *activeFault, count int) {
	for _, key := range fault.listTargetKeys() {
		f.busyCounts[key] += count
	}
}

func (f *faultRunner) selectLinks(fault *activeFault) {
	layout := f.target.world.Regions
	if fault.Kind != scenario.FaultIsolateRegion {
		first, _ := layout.FindRegion(fault.Link[0])
		second, _ := layout.FindRegion(fault.Link[1])
		fault.targetName, fault.links = fault.Link[0]+"/"+fault.Link[1], [][2]topology.RegionID{{first, second}}
		return
	}
	fault.targetName = fault.Region
	isolated, _ := layout.FindRegion(fault.Region)
	for other := range topology.RegionID(len(layout)) {
		if other != isolated {
			fault.links = append(fault.links, [2]topology.RegionID{isolated, other})
		}
	}
}

func (f *faultRunner) selectNodes(fault *activeFault) error {
	world := f.target.world
	if fault.Kind == scenario.FaultKillWorld {
		fault.targetName, fault.nodes = "world", world.ListNodes()
		for index := range world.Cells {
			fault.cells = append(fault.cells, &world.Cells[index])
		}
		return nil
	}
	if fault.Node == scenario.NodeBusiest || fault.Node == scenario.NodeRandom {
		candidates := f.listFreeNodes(fault.Region)
		if len(candidates) == 0 {
			return errNoFreeTarget
		}
		fault.targetName = candidates[f.random.IntN(len(candidates))].Name
		if fault.Node == scenario.NodeBusiest {
			fault.targetName = f.findBusiest(candidates).Name
		}
	}
	node, cell, err := world.ResolveNode(fault.targetName)
	if err != nil {
		return err
	}
	fault.nodes, fault.cells = []topology.Node{*node}, []*topology.Cell{cell}
	if fault.Kind == scenario.FaultKillCell {
		fault.targetName, fault.nodes = cell.Name, cell.Nodes
	}
	return nil
}

// listFreeNodes returns the nodes of the cells without a fault, within region if it is set.
func (f *faultRunner) listFreeNodes(region string) []topology.Node {
	var nodes []topology.Node
	for _, cell := range f.target.world.Cells {
		if f.busyCounts[cell.Name] == 0 && (region == "" || region == f.target.world.Regions[cell.Region].Name) {
			nodes = append(nodes, cell.Nodes...)
		}
	}
	return nodes
}

func (f *faultRunner) findBusiest(nodes []topology.Node) topology.Node {
	// The sample of the current second may not have arrived yet.
	second := int((f.clock.Now() - statusTimeout) / time.Second)
	earlier, later := f.monitor.getSample(second-1).cpuSeconds, f.monitor.getSample(second).cpuSeconds
	return slices.MaxFunc(nodes, func(first, second topology.Node) int {
		return cmp.Compare(later[first.ID]-earlier[first.ID], later[second.ID]-earlier[second.ID])
	})
}

// findLeader returns the name of the node that leads the shard of a player or hot key.
func (f *faultRunner) findLeader(ctx context.Context, key string) (leader string, err error) {
	var shard topology.ShardID
	if index := slices.Index(f.scenario.ListHotKeyNames(), key); index >= 0 {
		shard = f.generator.GetHotShards()[index]
	} else {
		player, err := f.target.world.Regions.ParsePlayer(key)
		if err != nil {
			return "", err
		}
		shard = f.target.world.GetShardMap().GetPlayerShard(player)
	}
	err = f.pollCell(ctx, f.target.world.FindShardCell(shard), func(status *admin.WorldStatus) error {
		index := slices.IndexFunc(status.Shards, func(report admin.ShardReport) bool { return report.ID == shard })
		if leader = status.Shards[index].Leader; leader == "" {
			return fmt.Errorf("shard %s has no leader", status.Shards[index].Name)
		}
		return nil
	})
	return leader, err
}

// pollCell polls the status of cell's nodes until check accepts it. In that
// status, the shards of other cells have no leader.
func (f *faultRunner) pollCell(ctx context.Context, cell *topology.Cell, check func(*admin.WorldStatus) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return admin.PollUntil(ctx, func() error {
		reports := make([]admin.NodeReport, len(cell.Nodes))
		for index, node := range cell.Nodes {
			reports[index] = admin.NodeReport{Node: node}
			// A node that does not answer has no status, which check sees.
			reports[index].Status, _ = f.target.getNodeStatus(ctx, node, statusTimeout)
		}
		return check(admin.SummarizeStatus(f.target.world, reports))
	})
}

// waitForRecovery waits until every replica in the fault's cells has rejoined.
func (f *faultRunner) waitForRecovery(ctx context.Context, fault *activeFault) error {
	for _, cell := range fault.cells {
		err := f.pollCell(ctx, cell, func(status *admin.WorldStatus) error {
			for _, node := range status.Nodes {
				if node.Status == nil {
					return fmt.Errorf("node %s does not answer", node.Name)
				}
			}
			for _, shard := range status.Shards {
				if shard.Cell == cell.Name && shard.HasProblem {
					return fmt.Errorf("shard %s has not recovered", shard.Name)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
