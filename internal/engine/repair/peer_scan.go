package repair

import (
	"bytes"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// maxMergeAttemptCount is the number of unanswered requests after which a peerScan skips a peer.
const maxMergeAttemptCount = 4

// peerScan requests the records that each of some peers has in ranges, one response at a time.
type peerScan struct {
	replica *Replica
	mode    Mode
	ranges  kv.Ranges
	// peers are those that remain, and unmerged the keys to request from the first of them.
	peers    []topology.NodeID
	unmerged kv.Ranges
	// attemptCount has the unanswered requests. The last one times out at dueAt.
	attemptCount int
	dueAt        time.Duration
}

func newPeerScan(replica *Replica, mode Mode, peers []topology.NodeID, ranges kv.Ranges) peerScan {
	return peerScan{replica: replica, mode: mode, ranges: ranges, peers: peers, unmerged: ranges}
}

// sendDueRequest skips the keys outside needed, and reports whether the scan has ended.
func (s *peerScan) sendDueRequest(needed kv.Ranges, minIndex uint64) (hasEnded bool) {
	node := s.replica.node
	for ; len(s.peers) > 0; s.peers, s.unmerged, s.attemptCount, s.dueAt = s.peers[1:], s.ranges, 0, 0 {
		if node.getTime() < s.dueAt {
			return false
		}
		if s.unmerged = s.unmerged.Intersect(needed...); len(s.unmerged) > 0 && s.attemptCount < maxMergeAttemptCount {
			s.dueAt = node.getTime() + node.timer.GetDelay()<<s.attemptCount
			s.attemptCount++
			node.config.Environment.Send(s.peers[0], s.replica.shard, &Request{Mode: s.mode, MinIndex: minIndex, Keys: s.unmerged[0]})
			return false
		}
	}
	return true
}

// acceptResponse reports whether response has the next records.
func (s *peerScan) acceptResponse(from topology.NodeID, response *Response) bool {
	if s.attemptCount == 0 || s.peers[0] != from || response.isRefusal() ||
		!bytes.Equal(response.Keys.Lower, s.unmerged[0].Lower) || len(kv.Ranges{response.Keys}.Subtract(s.ranges...)) > 0 {
		return false
	}
	s.unmerged, s.attemptCount, s.dueAt = s.unmerged.Subtract(response.Keys), 0, 0
	return true
}
