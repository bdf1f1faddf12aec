package cluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// FaultKind names a fault or its repair.
type FaultKind string

// The kinds of fault. The Cluster method of the same name describes each one.
const (
	FaultKill        FaultKind = "kill"
	FaultTerminate   FaultKind = "terminate"
	FaultPause       FaultKind = "pause"
	FaultResume      FaultKind = "resume"
	FaultRestart     FaultKind = "restart"
	FaultWipe        FaultKind = "wipe"
	FaultSaveDisk    FaultKind = "save-disk"
	FaultRestoreDisk FaultKind = "restore-disk"
	FaultFlipBit     FaultKind = "flip-bit"
	FaultTearTail    FaultKind = "tear-tail"
	// FaultCut silently drops the traffic between Target and Peer.
	FaultCut FaultKind = "cut"
	// FaultHeal reverts FaultCut. Without a Target it heals every cut.
	FaultHeal FaultKind = "heal"
)

// Fault is a fault as data, for the command line and for other processes.
type Fault struct {
	Kind FaultKind `json:"kind"`
	// Target is the name of a node. For a cut or heal it may be a region.
	Target string `json:"target"`
	// Peer is the other end of a cut or heal, of the same type as Target. Empty
	// means all other regions, or all other nodes.
	Peer string `json:"peer,omitempty"`
	// IsOneWay limits a cut or heal to the traffic from Target to Peer.
	IsOneWay bool `json:"one_way,omitempty"`
	// IsInterRegionOnly limits a node's cut or heal to the nodes of other regions.
	IsInterRegionOnly bool `json:"inter_region_only,omitempty"`
}

// FaultInjector is a Cluster in this process or, through a FaultClient, in another.
type FaultInjector interface {
	InjectFault(ctx context.Context, fault Fault) error
}

// InjectFault applies fault.
func (c *Cluster) InjectFault(ctx context.Context, fault Fault) error {
	if fault.Kind == FaultCut || fault.Kind == FaultHeal {
		return c.changeLinks(fault)
	}
	apply := map[FaultKind]func(topology.NodeID) error{
		FaultKill: c.Kill, FaultPause: c.Pause, FaultResume: c.Resume, FaultRestart: c.Restart, FaultWipe: c.Wipe,
		FaultSaveDisk: c.SaveDisk, FaultRestoreDisk: c.RestoreDisk, FaultFlipBit: c.FlipBit, FaultTearTail: c.TearTail,
		FaultTerminate: func(id topology.NodeID) error { return c.Terminate(ctx, id) },
	}[fault.Kind]
	if apply == nil {
		return fmt.Errorf("fault kind %q is unknown", fault.Kind)
	}
	target, _, err := c.GetWorld().ResolveNode(fault.Target)
	if err != nil {
		return err
	}
	if fault.Peer != "" || fault.IsOneWay {
		return fmt.Errorf("fault kind %q takes one node and no peer or direction", fault.Kind)
	}
	return apply(target.ID)
}

func (c *Cluster) changeLinks(fault Fault) error {
	if fault.Kind == FaultHeal && fault.Target == "" {
		c.emulator.HealAll()
		return nil
	}
	world := c.GetWorld()
	region, isRegion := world.Regions.FindRegion(fault.Target)
	if !isRegion {
		return c.changeNodeLinks(world, fault)
	}
	var peers []topology.RegionID
	for index, candidate := range world.Regions {
		if candidate.Name != fault.Target && (fault.Peer == "" || candidate.Name == fault.Peer) {
			peers = append(peers, topology.RegionID(index))
		}
	}
	if len(peers) == 0 {
		return fmt.Errorf("peer %q is not another region", fault.Peer)
	}
	setCuts(fault, region, peers, c.emulator.SetRegionCut)
	return nil
}

func (c *Cluster) changeNodeLinks(world *topology.World, fault Fault) error {
	target, cell, err := world.ResolveNode(fault.Target)
	if err != nil {
		return fmt.Errorf("target is not a region, and %w", err)
	}
	var peers []topology.NodeID
	for _, candidate := range world.ListNodes() {
		if _, candidateCell := world.FindNode(candidate.ID); fault.IsInterRegionOnly && candidateCell.Region == cell.Region {
			continue
		}
		if candidate.ID != target.ID && (fault.Peer == "" || candidate.Name == fault.Peer) {
			peers = append(peers, candidate.ID)
		}
	}
	if len(peers) == 0 {
		return fmt.Errorf("peer %q is not another node", fault.Peer)
	}
	source, err := c.findMember(target.ID)
	if err != nil {
		return err
	}
	hasLocalPeer := slices.ContainsFunc(world.ListRegionNodes(cell.Region), func(candidate topology.Node) bool {
		return slices.Contains(peers, candidate.ID)
	})
	if hasLocalPeer && !source.config.PeerProxy.IncludeOwnRegion {
		return fmt.Errorf("node %s bypasses the emulator inside its region: peer_proxy.include_own_region=false", target.Name)
	}
	setCuts(fault, target.ID, peers, c.emulator.SetNodeCut)
	return nil
}

func setCuts[ID any](fault Fault, target ID, peers []ID, setCut func(from, to ID, isCut bool)) {
	for _, peer := range peers {
		setCut(target, peer, fault.Kind == FaultCut)
		if !fault.IsOneWay {
			setCut(peer, target, fault.Kind == FaultCut)
		}
	}
}
