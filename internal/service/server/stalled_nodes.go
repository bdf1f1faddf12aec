package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// nodeHeader has the ID of the node that answers, for a caller that may use WatchNode.
	nodeHeader = "Sunreach-Node"

	defaultNodeWatchWait, maxNodeWatchWait = time.Second, 30 * time.Second
)

// AnnounceStalledNodes replaces the nodes of the region that have a verdict. Every batch stream
// sends them at once and in each later message, and the calls of WatchNode for them return.
func (s *Server) AnnounceStalledNodes(nodes []topology.NodeID) {
	ids := make([]uint32, len(nodes))
	for index, node := range nodes {
		ids[index] = uint32(node)
	}
	s.stalledNodeIDs.Store(&ids)
	s.AnnounceTopology()
}

// IsNodeStalled reports whether the latest AnnounceStalledNodes has named node.
func (s *Server) IsNodeStalled(node topology.NodeID) bool {
	return slices.Contains(*s.stalledNodeIDs.Load(), uint32(node))
}

func (e *economyService) WatchNode(ctx context.Context, request *sunreachv1.WatchNodeRequest) (*sunreachv1.NodeLiveness, error) {
	wait := cmp.Or(time.Duration(request.GetWaitMs())*time.Millisecond, defaultNodeWatchWait)
	if wait > maxNodeWatchWait {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "wait_ms=%d exceeds the limit of %d", request.GetWaitMs(), maxNodeWatchWait.Milliseconds())
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for {
		announcement := *e.server.topologySignal.Load()
		if e.server.IsNodeStalled(topology.NodeID(request.GetNodeId())) {
			return &sunreachv1.NodeLiveness{Stalled: true}, nil
		}
		select {
		case <-announcement:
			continue
		case <-ctx.Done():
		case <-e.server.serving.Done():
		}
		return &sunreachv1.NodeLiveness{}, nil
	}
}
