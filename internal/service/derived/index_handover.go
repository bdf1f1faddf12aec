package derived

import (
	"context"
	"time"
)

// A topology change can give the index to nodes that have yet to load it, or to start. So a node that loses
// the role keeps its index current, and every node keeps its former peers, until the successors have loaded.
// A substitute for failed peers stays until then too.
const (
	// minLoadedSuccessorCount keeps the region's searches complete if one node fails after the handover.
	minLoadedSuccessorCount = 2
	successorCheckInterval  = time.Second
)

// isHandingOver reports whether the role keeps an index or a peer that its topology does not give it.
func (r *role) isHandingOver() bool {
	return r.isIndexNode && !r.isSuccessor || len(r.peers) > r.successorPeerCount
}

// checkSuccessors lets the next updateRole end a handover, if enough of the topology's index nodes have a complete index.
func (s *Service) checkSuccessors(ctx context.Context) {
	current := s.role.Load()
	if !current.isHandingOver() {
		return
	}
	successorCount, loadedCount := current.successorPeerCount, 0
	if current.isSuccessor {
		if successorCount++; s.isIndexComplete() {
			loadedCount++
		}
	}
	for _, peer := range current.peers[:current.successorPeerCount] {
		if peer.hasCompleteIndex(ctx) {
			loadedCount++
		}
	}
	current.haveSuccessorsLoaded.Store(loadedCount >= min(successorCount, minLoadedSuccessorCount))
}
