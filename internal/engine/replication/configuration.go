package replication

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// replicaID is a Raft member ID: the node's ID in the low 16 bits, under a
// random number that is zero only for the members that Bootstrap writes. A
// node that loses a replica's state never uses that replica's ID again.
type replicaID uint64

func newReplicaID(node topology.NodeID, random uint32) replicaID {
	return replicaID(random)<<16 | replicaID(node)
}

func (r replicaID) getNode() topology.NodeID { return topology.NodeID(r) }

// listNodes returns the distinct nodes of the replicas in ascending order.
func listNodes(sets ...[]replicaID) []topology.NodeID {
	var nodes []topology.NodeID
	for _, replica := range slices.Concat(sets...) {
		nodes = append(nodes, replica.getNode())
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// findReplica returns the member of replicas that is on node, or zero.
func findReplica(replicas []replicaID, node topology.NodeID) replicaID {
	for _, replica := range replicas {
		if replica.getNode() == node {
			return replica
		}
	}
	return 0
}

// position identifies a log entry. Positions are ordered as Raft orders logs
// in an election.
type position struct{ term, index uint64 }

func getPosition(entry *raftpb.Entry) position { return position{entry.GetTerm(), entry.GetIndex()} }

func (p position) isBefore(other position) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func (p position) appendTo(buffer []byte) []byte { return appendUvarints(buffer, p.term, p.index) }

func readPosition(decoder *wire.Decoder) position {
	return position{term: decoder.ReadUvarint(), index: decoder.ReadUvarint()}
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// configuration is a group's committed membership. Its slices are immutable.
type configuration struct {
	// position is that of the entry that created the configuration.
	position position
	// worldVersion is the newest topology that a leader has acted on.
	worldVersion uint64
	// outgoing holds the previous voters during joint consensus. From
	// format.Version2 on, those that are leaving are also in learners.
	voters, outgoing, learners []replicaID
}

func convertIDs[To, From ~uint64](ids []From) []To {
	var converted []To
	for _, id := range ids {
		converted = append(converted, To(id))
	}
	return converted
}

func (c configuration) toRaft() *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: convertIDs[uint64](c.voters), VotersOutgoing: convertIDs[uint64](c.outgoing), AutoLeave: new(false)}
	for _, learner := range c.learners {
		if c.isVoter(learner) {
			state.LearnersNext = append(state.LearnersNext, uint64(learner))
		} else {
			state.Learners = append(state.Learners, uint64(learner))
		}
	}
	return state
}

func (c configuration) isJoint() bool { return len(c.outgoing) > 0 }

func (c configuration) isVoter(replica replicaID) bool {
	return slices.Contains(c.voters, replica) || slices.Contains(c.outgoing, replica)
}

func (c configuration) isMember(replica replicaID) bool {
	return c.isVoter(replica) || slices.Contains(c.learners, replica)
}

func (c configuration) listMembers() []replicaID {
	members := slices.Concat(c.voters, c.outgoing, c.learners)
	slices.Sort(members)
	return slices.Compact(members)
}

// hasQuorum reports whether the replicas that satisfy isCounted are a quorum.
func (c configuration) hasQuorum(isCounted func(replicaID) bool) bool {
	return isMajority(c.voters, isCounted) && (!c.isJoint() || isMajority(c.outgoing, isCounted))
}

func isMajority[T any](members []T, isCounted func(T) bool) bool {
	count := 0
	for _, member := range members {
		if isCounted(member) {
			count++
		}
	}
	return count > len(members)/2
}

func (c configuration) matchesPlacement(placement []topology.NodeID) bool {
	return !c.isJoint() && len(c.learners) == 0 && slices.Equal(listNodes(c.voters), slices.Sorted(slices.Values(placement)))
}

func (c configuration) appendTo(buffer []byte) []byte {
	buffer = appendUvarints(c.position.appendTo(buffer), c.worldVersion)
	for _, replicas := range [][]replicaID{c.voters, c.outgoing, c.learners} {
		buffer = appendUvarints(buffer, uint64(len(replicas)))
		buffer = appendUvarints(buffer, convertIDs[uint64](replicas)...)
	}
	return buffer
}

func readConfiguration(decoder *wire.Decoder) configuration {
	decoded := configuration{position: readPosition(decoder), worldVersion: decoder.ReadUvarint()}
	for _, replicas := range []*[]replicaID{&decoded.voters, &decoded.outgoing, &decoded.learners} {
		for range decoder.ReadCount() {
			*replicas = append(*replicas, replicaID(decoder.ReadUvarint()))
		}
	}
	return decoded
}
