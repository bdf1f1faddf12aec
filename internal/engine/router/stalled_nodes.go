package router

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/peer"
)

// A cell tells its region of each verdict and of its end, so that any node can tell a client. The cell
// of a large region also tells the other regions, because the stalled node may be their gateway.

// verdictLifetime ends another cell's verdict whose end has been lost. By then, timeouts have moved all traffic.
const verdictLifetime = 2 * time.Second

// stalledNodes has the verdicts on the nodes of this node's region.
type stalledNodes struct {
	ownCell    []topology.NodeID
	otherCells []remoteVerdict
	// all is replaced on a change, and never modified.
	all []topology.NodeID
}

type remoteVerdict struct {
	node      topology.NodeID
	expiresAt time.Duration
}

func (s *stalledNodes) updateList() {
	s.all = slices.Clone(s.ownCell)
	for _, verdict := range s.otherCells {
		s.all = append(s.all, verdict.node)
	}
}

func (s *stalledNodes) removeVerdicts(matches func(remoteVerdict) bool) {
	if slices.ContainsFunc(s.otherCells, matches) {
		s.otherCells = slices.DeleteFunc(s.otherCells, matches)
		s.updateList()
	}
}

// ListStalledNodes returns the nodes of the region that have a verdict. The result never changes, and the caller must not modify it.
func (r *Router) ListStalledNodes() []topology.NodeID { return r.stalled.all }

// ObserveVerdicts announces the changes in the verdicts of this node's cell. It retains nodes.
func (r *Router) ObserveVerdicts(nodes []topology.NodeID) {
	previous := r.stalled.ownCell
	if slices.Equal(nodes, previous) {
		return
	}
	r.stalled.ownCell = nodes
	r.stalled.updateList()
	for _, node := range slices.Concat(previous, nodes) {
		isStalled := slices.Contains(nodes, node)
		if isStalled == slices.Contains(previous, node) {
			continue
		}
		r.peers.Visit(func(to *peer.Peer) {
			gateway := r.regions[to.Cell.Region].gateway
			if to.Cell.Region == r.node.Region && to.Cell != r.node.Cell ||
				to.Cell.Region != r.node.Region && isStalled && r.regions[r.node.Region].isLarge && (gateway == nil || gateway.Peer == to) {
				r.sendVerdict(to, node, isStalled)
			}
		})
	}
}

func (r *Router) sendVerdict(to *peer.Peer, node topology.NodeID, isStalled bool) {
	to.Live = wire.AppendBool(binary.AppendUvarint(r.peers.BeginRecord(to, peer.RecordVerdict), uint64(node)), isStalled)
}

func (r *Router) receiveVerdict(from *peer.Peer, decoder *wire.Decoder) {
	stalled, isStalled := r.peers.Find(topology.NodeID(decoder.ReadUvarint())), decoder.ReadBool()
	switch {
	case decoder.Err() != nil || stalled == nil:
	case stalled.Cell.Region == r.node.Region:
		r.stalled.removeVerdicts(func(verdict remoteVerdict) bool { return verdict.node == stalled.ID })
		if isStalled {
			r.stalled.otherCells = append(r.stalled.otherCells, remoteVerdict{stalled.ID, r.node.Now + verdictLifetime})
			r.stalled.updateList()
		}
	case isStalled:
		r.health.AvoidTarget(stalled.ID, stalled.Cell.Region, r.node.Now)
		r.updateGateways()
		if from.Cell.Region != r.node.Region && r.regions[r.node.Region].isLarge {
			r.peers.Visit(func(to *peer.Peer) {
				if to.Cell.Region == r.node.Region {
					r.sendVerdict(to, stalled.ID, true)
				}
			})
		}
	}
}

func (r *Router) expireVerdicts() {
	r.stalled.removeVerdicts(func(verdict remoteVerdict) bool { return r.node.Now >= verdict.expiresAt })
}
