package admin

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// minReportedStallMilliseconds is a few retransmission timeouts within ten seconds.
const minReportedStallMilliseconds = 500

// addNetworkFaults names what the node's failure detector has found. What the world has
// bypassed without losing redundancy is a notice, and so leaves it healthy.
func (s *WorldStatus) addNetworkFaults(node *NodeReport) {
	addNotice := func(format string, arguments ...any) {
		s.Notices = append(s.Notices, fmt.Sprintf(format, arguments...))
	}
	for _, link := range node.Status.GetLinks() {
		if link.DetourNodeId != 0 {
			s.addProblem("node %s cannot reach region %s, although node %s can; check its routes and firewall", node.Name, link.Region, s.getNodeName(link.DetourNodeId))
		}
	}
	for _, id := range node.Status.GetLostRouteNodeIds() {
		// A node that is down, or that has lost a whole region, is a problem of its own.
		if peer := s.findNodeReport(id); peer != nil && peer.Status != nil && peer.Status.GetCondition() != "disconnected" {
			s.addProblem("node %s cannot reach node %s, and sends its traffic through others; check their routes and firewalls", node.Name, peer.Name)
		}
	}
	switch node.Status.GetCondition() {
	case "slow":
		addNotice("node %s answers later than the others of its cell, and gives up its shards", node.Name)
	case "stalling":
		addNotice("node %s pauses or loses packets, and gives up its shards", node.Name)
	case "healthy":
		// If neither end is at fault, the link is. Both report it, and the lower ID's report is shown.
		for _, path := range node.Status.Paths {
			peer := s.findNodeReport(path.NodeId)
			if peer == nil || peer.ID < node.ID || peer.Status.GetCondition() != "healthy" {
				continue
			}
			if path.RoundTripMs == 0 {
				addNotice("node %s hears nothing from node %s", node.Name, peer.Name)
			} else if path.StallMs >= minReportedStallMilliseconds {
				addNotice("the link between nodes %s and %s stalls, as it does under packet loss", node.Name, peer.Name)
			}
		}
	}
	if node.Status.GetUsesHostCongestionControl() && node.Status.StripeCount > 0 {
		addNotice("node %s has added %d connections to other regions because of packet loss; with the kernel module tcp_bbr it needs none", node.Name, node.Status.StripeCount)
	}
}

func (s *WorldStatus) findNodeReport(id uint32) *NodeReport {
	for index := range s.Nodes {
		if s.Nodes[index].ID == topology.NodeID(id) {
			return &s.Nodes[index]
		}
	}
	return nil
}

func (s *WorldStatus) getNodeName(id uint32) string {
	if node := s.findNodeReport(id); node != nil {
		return node.Name
	}
	return fmt.Sprint(id)
}
