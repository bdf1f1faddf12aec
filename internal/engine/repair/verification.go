package repair

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

const (
	confirmationLifetime = time.Second
	// verificationTimeout is the silence of a verification's peer after which another may replace it.
	verificationTimeout = 2 * catchup.MaxRetransmitDelay
)

// confirmationKeys has no record and starts no missing range. A replica that lacks any history refuses an empty range.
var confirmationKeys = kv.Range{Lower: replicastore.MachineKeys.Lower, Upper: replicastore.MachineKeys.Lower}

// verification makes one peer read every record that the replica lacks, and stores none.
// A peer learns of damage to its store only by reading it, so its confirmation alone proves nothing.
type verification struct {
	replica *Replica
	// source is that of the peer's responses. It changes if the peer reopens its store or replaces its replica.
	peer   topology.NodeID
	source uint64
	// verified has the keys that the peer has read.
	verified kv.Ranges
	// requestedKey starts the unanswered request, which times out at dueAt.
	requestedKey       []byte
	isRepeated         bool
	requestedAt, dueAt time.Duration
	// awaitedSince is the time of the first request since the peer's last answer, or zero.
	awaitedSince, confirmedUntil time.Duration
}

// ConfirmPeerHistory reports whether some replica is empty or lacks history, and whether for each
// such replica a peer has read all that it lacks, and has been complete ever since. The caller must
// poll. While that makes progress, the Node copies no history, so that it needs no disk space.
func (n *Node) ConfirmPeerHistory() bool {
	incomplete := slices.DeleteFunc(slices.Clone(n.replicas), func(replica *Replica) bool { return !replica.group.GetState().isEmpty() && replica.copy == nil })
	for _, replica := range incomplete {
		if len(replica.verification.listUnverifiedRanges()) > 0 {
			replica.verification.advance()
			return false
		}
	}
	isConfirmed := len(incomplete) > 0
	for _, replica := range incomplete {
		replica.verification.requestConfirmations()
		// Only a leader proves that the peers have the entries that a discarded replica had acknowledged.
		state := replica.group.GetState()
		isConfirmed = isConfirmed && n.getTime() < replica.verification.confirmedUntil && (!state.isEmpty() || state.Leader != 0)
	}
	return isConfirmed
}

// IsAwaitingDiskSpace reports whether ConfirmPeerHistory is about to free the space that a new replica needs.
func (n *Node) IsAwaitingDiskSpace() bool {
	return n.getTime() < n.deferredUntil && n.config.Environment.IsDiskNearlyFull()
}

// CanVerifyReplicas reports whether ConfirmPeerHistory covers the records of replicas. It does not if the node has
// no replica of a shard any more, or if a forced membership may have dropped entries that only the copy has.
func (n *Node) CanVerifyReplicas(replicas []CopiedReplica) bool {
	return !slices.ContainsFunc(replicas, func(copied CopiedReplica) bool {
		replica := n.findReplica(copied.Shard)
		return replica == nil || replica.group.GetState().Term >= copied.Term+replicastore.ForcedTermStep/2
	})
}

func (v *verification) isExpired() bool {
	return v.peer == 0 || v.awaitedSince != 0 && v.replica.node.getTime() >= v.awaitedSince+verificationTimeout
}

func (v *verification) listUnverifiedRanges() kv.Ranges {
	var missing kv.Ranges
	if v.replica.group.GetState().isEmpty() {
		missing = kv.Ranges{replicastore.MachineKeys}
	} else if c := v.replica.copy; c != nil {
		missing = c.missing.RestartUnits(c.config.History).Ranges
	}
	return missing.Subtract(v.verified...)
}

func (v *verification) sendRequest(to topology.NodeID, mode Mode, keys kv.Range) {
	node, request := v.replica.node, &Request{Mode: mode, Keys: keys}
	if v.awaitedSince = cmp.Or(v.awaitedSince, node.getTime()); v.replica.copy != nil {
		request.MinIndex = v.replica.copy.missing.Index
	}
	node.config.Environment.Send(to, v.replica.shard, request)
}

func (v *verification) requestConfirmations() {
	for _, peer := range v.replica.group.GetState().Placement {
		if peer != v.replica.node.config.Node {
			v.sendRequest(peer, ModeSingle, confirmationKeys)
		}
	}
}

func (v *verification) advance() {
	node, unverified := v.replica.node, v.listUnverifiedRanges()
	now := node.getTime()
	if v.isExpired() {
		v.requestConfirmations()
		return
	}
	if node.deferredUntil = now + confirmationLifetime; len(unverified) == 0 || now < v.dueAt {
		return
	} else if v.isRepeated = v.requestedKey != nil; v.isRepeated {
		node.timer.RecordTimeout()
	}
	v.requestedKey, v.requestedAt, v.dueAt = unverified[0].Lower, now, now+node.timer.GetDelay()
	v.sendRequest(v.peer, ModeVerification, unverified[0])
}

// receiveResponse reports whether response answers a request of ConfirmPeerHistory, and so must not be stored.
func (v *verification) receiveResponse(from topology.NodeID, response *Response) bool {
	node, isFromSource := v.replica.node, from == v.peer && response.Source == v.source
	switch {
	case response.isRefusal() || response.Mode == ModePartial:
	case bytes.Equal(response.Keys.Upper, confirmationKeys.Upper):
		// A follower may lack the entries of a discarded replica, whose index is unknown.
		if state := v.replica.group.GetState(); !isFromSource && v.isExpired() && (!state.isEmpty() || from == state.Leader) {
			*v, isFromSource = verification{replica: v.replica, peer: from, source: response.Source}, true
			v.advance()
		}
		if isFromSource {
			v.awaitedSince, v.confirmedUntil = 0, node.getTime()+confirmationLifetime
		}
		return true
	case isFromSource && v.requestedKey != nil && bytes.Equal(response.Keys.Lower, v.requestedKey):
		if !v.isRepeated {
			node.timer.RecordAnswer(node.getTime() - v.requestedAt)
		}
		v.verified = v.verified.Add(kv.Range{Lower: v.requestedKey, Upper: response.Keys.Upper})
		v.requestedKey, v.dueAt, v.awaitedSince, v.confirmedUntil = nil, 0, 0, 0
		v.advance()
		return true
	}
	// Such a response has no records, although its keys may have some.
	return response.Mode == ModeVerification
}
