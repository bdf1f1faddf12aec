package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

// episodeTimeout includes the recovery, so that a world that stays unhealthy fails the run.
const episodeTimeout = 2 * time.Minute

// injector starts the faults of one episode.
type injector struct {
	*cluster.Cluster
	ctx    context.Context
	random *rand.Rand
	// disks is nil unless the run has power losses.
	disks   *diskSet
	episode episode
	// repairs run at the end of the episode, before every cut is healed.
	repairs []func() error
	// background has the faults that continue until isOver is set.
	background errgroup.Group
	isOver     atomic.Bool
}

// A nodeFault gets one cell's nodes in random order. It stays within the fault model of docs/guarantees.md.
type nodeFault func(i *injector, nodes []topology.NodeID) error

var nodeFaults = map[string]nodeFault{
	"kill":      func(i *injector, nodes []topology.NodeID) error { return i.stopNodes(i.Kill, nodes[0]) },
	"kill-cell": func(i *injector, nodes []topology.NodeID) error { return i.stopNodes(i.Kill, nodes...) },
	"handover":  func(i *injector, nodes []topology.NodeID) error { return i.stopNodes(i.terminateNode, nodes[0]) },
	"pause":     func(i *injector, nodes []topology.NodeID) error { return i.pauseNodes(nodes[0]) },
	"pause-two": func(i *injector, nodes []topology.NodeID) error { return i.pauseNodes(nodes[:2]...) },
	"wipe":      func(i *injector, nodes []topology.NodeID) error { return i.damageDisk(i.Wipe, nodes) },
	"old-disk":  func(i *injector, nodes []topology.NodeID) error { return i.damageDisk(i.RestoreDisk, nodes) },
	"flip-bit":  func(i *injector, nodes []topology.NodeID) error { return i.damageDisk(i.FlipBit, nodes) },
	"tear-tail": func(i *injector, nodes []topology.NodeID) error { return i.damageDisk(i.TearTail, nodes) },
	"kill-cell-and-wipe": func(i *injector, nodes []topology.NodeID) error {
		return errors.Join(i.stopNodes(i.Kill, nodes...), i.Wipe(nodes[0]))
	},
	"stop-cell": func(i *injector, nodes []topology.NodeID) error {
		return i.stopNodes(i.terminateNode, nodes...)
	},
	"crash-loop": func(i *injector, nodes []topology.NodeID) error { return i.restartRepeatedly(nodes) },
	"wipe-crash-loop": func(i *injector, nodes []topology.NodeID) error {
		return errors.Join(i.Wipe(nodes[0]), i.restartRepeatedly(nodes[:1]))
	},
	"isolate-node": func(i *injector, nodes []topology.NodeID) error { return i.cutNode(nodes[0], nodes[1:], true, true) },
	"node-inbound": func(i *injector, nodes []topology.NodeID) error { return i.cutNode(nodes[0], nodes[1:], false, true) },
	"node-outbound": func(i *injector, nodes []topology.NodeID) error {
		return i.cutNode(nodes[0], nodes[1:], true, false)
	},
	"node-pair": func(i *injector, nodes []topology.NodeID) error { return i.cutNode(nodes[0], nodes[1:2], true, true) },
}

// A worldFault gets the regions in random order.
type worldFault func(i *injector, regions []int) error

var worldFaults = map[string]worldFault{
	"isolate-region": func(i *injector, regions []int) error { return i.cutRegion(regions[0], regions[1:], true) },
	"region-pair":    func(i *injector, regions []int) error { return i.cutRegion(regions[0], regions[1:2], true) },
	"region-one-way": func(i *injector, regions []int) error { return i.cutRegion(regions[0], regions[1:], false) },
	"region-flapping": func(i *injector, regions []int) error {
		period := time.Duration(300+i.random.IntN(2000)) * time.Millisecond
		return i.repeatUntilOver(func() error {
			for _, isCut := range []bool{true, false} {
				i.GetEmulator().SetRegionCut(topology.RegionID(regions[0]), topology.RegionID(regions[1]), isCut)
				time.Sleep(period)
			}
			return nil
		})
	},
	"move-shards": func(i *injector, _ []int) error {
		cell := i.GetWorld().Cells[i.random.IntN(2)].Name
		return i.repeatUntilOver(func() error {
			return i.EditTopology(i.ctx, func(editor *provision.Editor) error {
				return errors.Join(editor.DrainCell(i.ctx, cell), editor.Rebalance(i.ctx, regionNames[0]))
			})
		})
	},
	"kill-world": func(i *injector, _ []int) error {
		return i.stopNodes(i.Kill, listNodeIDs(i.GetWorld().ListNodes())...)
	},
	worldPowerLossKind: func(i *injector, _ []int) error { return i.cutPower(listNodeIDs(i.GetWorld().ListNodes())...) },
}

const worldPowerLossKind = "power-loss-world"

// findNodeFault returns nil if kind is a world fault.
func findNodeFault(kind string) nodeFault {
	for _, faults := range []map[string]nodeFault{nodeFaults, clockFaults, powerFaults} {
		if fault := faults[kind]; fault != nil {
			return fault
		}
	}
	return nil
}

func listNodeIDs(nodes []topology.Node) (ids []topology.NodeID) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

func (i *injector) sleepBetween(minMilliseconds, maxMilliseconds int) {
	time.Sleep(time.Duration(minMilliseconds+i.random.IntN(maxMilliseconds-minMilliseconds)) * time.Millisecond)
}

func (i *injector) repeatUntilOver(step func() error) error {
	i.background.Go(func() (err error) {
		for err == nil && !i.isOver.Load() {
			err = step()
		}
		return err
	})
	return nil
}

func (i *injector) stopNodes(stop func(topology.NodeID) error, ids ...topology.NodeID) (err error) {
	i.episode.hasNodeFault = true
	for region := range regionNames {
		isRunning := func(node topology.Node) bool { return !slices.Contains(ids, node.ID) }
		if !slices.ContainsFunc(i.GetWorld().ListRegionNodes(topology.RegionID(region)), isRunning) {
			i.episode.downRegions = append(i.episode.downRegions, region)
		}
	}
	for _, id := range ids {
		err = errors.Join(err, stop(id))
		i.repairs = append(i.repairs, func() error { return i.Restart(id) })
	}
	return err
}

func (i *injector) terminateNode(id topology.NodeID) error { return i.Terminate(i.ctx, id) }

// restartRepeatedly kills nodes during their recovery, quarantine and snapshot transfers.
func (i *injector) restartRepeatedly(ids []topology.NodeID) error {
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	return i.repeatUntilOver(func() error {
		defer time.Sleep(time.Duration(random.IntN(700)) * time.Millisecond)
		return i.Restart(ids[random.IntN(len(ids))])
	})
}

func (i *injector) pauseNodes(ids ...topology.NodeID) (err error) {
	for _, id := range ids {
		err = errors.Join(err, i.Pause(id))
		i.repairs = append(i.repairs, func() error { return i.Resume(id) })
	}
	return err
}

// damageDisk lets a minority of the cell lag, and then restarts nodes[0] with a
// damaged disk while it can reach only that minority.
func (i *injector) damageDisk(damage func(topology.NodeID) error, nodes []topology.NodeID) error {
	if err := errors.Join(i.SaveDisk(nodes[0]), i.Restart(nodes[0])); err != nil {
		return err
	}
	i.sleepBetween(1000, 2000)
	lagging, current := nodes[1:len(nodes)/2+1], nodes[len(nodes)/2+1:]
	for _, id := range lagging {
		_ = i.cutNode(id, nodes, true, true)
	}
	i.sleepBetween(1000, 2000)
	err := errors.Join(damage(nodes[0]), i.disks.sync(nodes[0]), i.pauseNodes(current...), i.Restart(nodes[0]))
	for _, id := range lagging {
		_ = i.cutNode(id, nodes, false, false)
	}
	return err
}

func (i *injector) cutNode(id topology.NodeID, peers []topology.NodeID, isOutboundCut, isInboundCut bool) error {
	for _, peer := range peers {
		i.GetEmulator().SetNodeCut(id, peer, isOutboundCut)
		i.GetEmulator().SetNodeCut(peer, id, isInboundCut)
	}
	return nil
}

func (i *injector) cutRegion(region int, peers []int, isInboundCut bool) error {
	for _, peer := range peers {
		i.GetEmulator().SetRegionCut(topology.RegionID(region), topology.RegionID(peer), true)
		i.GetEmulator().SetRegionCut(topology.RegionID(peer), topology.RegionID(region), isInboundCut)
		i.episode.cuts = append(i.episode.cuts, [2]int{region, peer}, [2]int{peer, region})
	}
	return nil
}

// selectFaultKinds validates parsed.Faults, and returns all kinds that the other options allow if it is empty.
func selectFaultKinds(parsed options) ([]string, error) {
	all := slices.Concat(slices.Sorted(maps.Keys(nodeFaults)), slices.Sorted(maps.Keys(worldFaults)), slices.Sorted(maps.Keys(cellFaults)))
	if parsed.WrongClocks {
		all = append(all, slices.Sorted(maps.Keys(clockFaults))...)
	}
	if parsed.PowerLoss {
		all = append(all, slices.Sorted(maps.Keys(powerFaults))...)
	} else {
		all = slices.DeleteFunc(all, func(kind string) bool { return kind == worldPowerLossKind })
	}
	for _, name := range parsed.Faults {
		if !slices.Contains(all, name) {
			return nil, fmt.Errorf("--faults: %q is not one of %v; --wrong-clocks and --power-loss add further kinds", name, all)
		}
	}
	if len(parsed.Faults) == 0 {
		return all, nil
	}
	return parsed.Faults, nil
}

// schedule runs a world's episodes, and passes each to addEpisode.
type schedule struct {
	world                            *cluster.Cluster
	disks                            *diskSet
	random                           *rand.Rand
	addEpisode                       func(episode)
	probePlayers                     func(context.Context)
	nodeKinds, worldKinds, cellKinds []string
	// interval is added to the time before each episode.
	interval          time.Duration
	faultEpisodeCount int
}

// run takes the steps of an upgrade, if any, and then injects faults for duration. Kinds repeat in a random order.
// Every fourth episode of that duration has cellFaults.
func (s *schedule) run(ctx context.Context, kinds []string, steps []upgradeStep, duration time.Duration) error {
	s.random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
	s.nodeKinds = slices.DeleteFunc(slices.Clone(kinds), func(kind string) bool { return findNodeFault(kind) == nil })
	s.worldKinds = slices.DeleteFunc(slices.Clone(kinds), func(kind string) bool { return worldFaults[kind] == nil })
	s.cellKinds = slices.DeleteFunc(slices.Clone(kinds), func(kind string) bool { return cellFaults[kind] == nil })
	for _, step := range steps {
		err := s.runEpisode(ctx, s.injectFaults)
		if err == nil {
			err = s.runEpisode(ctx, func(current *injector) error {
				current.episode.kinds, current.episode.hasNodeFault = []string{step.kind}, true
				return step.run(current)
			})
		}
		if err != nil {
			return err
		}
	}
	for index, deadline := 0, time.Now().Add(duration); time.Now().Before(deadline); index++ {
		inject := s.injectFaults
		if len(s.cellKinds) > 0 && (index%4 == 1 || len(s.cellKinds) == len(kinds)) {
			inject = s.injectCellFaults
		}
		if err := s.runEpisode(ctx, inject); err != nil {
			return err
		}
	}
	return nil
}

func (s *schedule) runEpisode(ctx context.Context, inject func(*injector) error) error {
	time.Sleep(s.interval)
	ctx, cancel := context.WithTimeout(ctx, episodeTimeout)
	defer cancel()
	current := &injector{Cluster: s.world, ctx: ctx, random: s.random, disks: s.disks}
	current.sleepBetween(1000, 3000)
	current.episode.injectedAt = getTime()
	err := inject(current)
	if err = errors.Join(err, current.finishEpisode()); err != nil {
		return fmt.Errorf("episode %v: %w", current.episode.kinds, err)
	}
	s.addEpisode(current.episode)
	return nil
}

// injectFaults starts one world fault or none, and in two of three episodes one node fault per region. It holds them for a few seconds.
func (s *schedule) injectFaults(current *injector) error {
	hasNodeFaults := len(s.nodeKinds) > 0 && (s.faultEpisodeCount%3 != 0 || len(s.worldKinds) == 0)
	s.faultEpisodeCount++
	if len(s.worldKinds) > 0 && (!hasNodeFaults || !strings.HasSuffix(s.worldKinds[0], "-world") && s.random.IntN(2) == 0) {
		if err := worldFaults[current.takeKind(s.worldKinds)](current, s.random.Perm(len(regionNames))); err != nil {
			return err
		}
	}
	for _, region := range s.random.Perm(len(regionNames)) {
		if hasNodeFaults {
			current.episode.hasNodeFault = true
			candidates := s.world.GetWorld().ListRegionNodes(topology.RegionID(region))
			_, cell := s.world.GetWorld().FindNode(candidates[s.random.IntN(len(candidates))].ID)
			nodes := listNodeIDs(cell.Nodes)
			s.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
			if err := findNodeFault(current.takeKind(s.nodeKinds))(current, nodes); err != nil {
				return err
			}
		}
	}
	if current.episode.start = getTime(); len(current.episode.cuts) > 0 {
		current.sleepBetween(6000, 8000)
	} else {
		current.sleepBetween(1000, 4000)
	}
	return nil
}

// takeKind rotates kinds by one, and returns the former first.
func (i *injector) takeKind(kinds []string) string {
	kind := kinds[0]
	copy(kinds, kinds[1:])
	kinds[len(kinds)-1] = kind
	i.episode.kinds = append(i.episode.kinds, kind)
	return kind
}

// finishEpisode repairs the faults, and waits until another disk may be damaged.
func (i *injector) finishEpisode() (err error) {
	i.episode.end = getTime()
	i.episode.start = cmp.Or(i.episode.start, i.episode.end) // A step of an upgrade holds no fault.
	i.isOver.Store(true)
	for _, repair := range i.repairs {
		err = errors.Join(err, repair())
	}
	i.GetEmulator().HealAll()
	err = errors.Join(err, i.background.Wait(), i.WaitUntilHealthy(i.ctx))
	i.episode.recoveredAt = getTime()
	log.Printf("%d..%d %v: healthy %d ms after the repair", i.episode.start, i.episode.end, i.episode.kinds, (i.episode.recoveredAt-i.episode.end)/1000)
	return err
}
