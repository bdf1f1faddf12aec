// Package repair restores the history that a replica lacks, after a snapshot without history or
// after damage to its store. The replica follows the log meanwhile, and needs no leader.
//
// It copies each missing range from a peer that has it. If none has, a salvage combines the node's
// copies of its damaged store with what remains on the peers. A state salvage does that for a discarded replica
// whose shard has no leader. A verification proves that a peer can supply everything, so that a full disk can delete those copies first. All of it runs on the event loop.
package repair

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

const (
	// maxCopyCount bounds the replicas of a node that receive history at a time.
	maxCopyCount = 2
	// requestTimeout is the least silence after which a replica asks the next member.
	requestTimeout = 500 * time.Millisecond
)

// Environment is the node whose replicas are repaired.
type Environment interface {
	catchup.Environment
	GetWorld() *topology.World
	IsDiskNearlyFull() bool
	// IsDiskCriticallyFull pauses all storing of history. The node then stays up, and its salvage copies can supply its peers.
	IsDiskCriticallyFull() bool
	// RecordStoreWrite reports a write that the next flush of the store should make durable.
	RecordStoreWrite()
}

// Config holds a Node's dependencies.
type Config struct {
	Environment Environment
	Transfers   *catchup.Transfers
	Node        topology.NodeID
	// Incarnation is odd, and identifies this run of the node.
	Incarnation uint64
	Store       storage.Store
	History     replicastore.HistoryLayout
	// SalvageCopies has the store as it was before each removal of damaged files, from the oldest.
	SalvageCopies []storage.SalvageReader
	// ChunkBytes is the size of a transfer's chunk.
	ChunkBytes int
}

// Node repairs the replicas of one node, and answers the requests of its peers.
type Node struct {
	config Config
	// replicas is sorted by shard.
	replicas []*Replica
	// discarded are those of SetDiscardedShards.
	discarded []*Replica
	// copyMode is that of the requests whose records are stored.
	copyMode      Mode
	salvagesState bool
	// queuedRequests wait for the budget.
	queuedRequests []queuedRequest
	// timer is for this node's own requests, whose answers share its link.
	timer catchup.RetransmitTimer
	// deferredUntil is in the future while ConfirmPeerHistory makes progress.
	deferredUntil time.Duration
	// copyCount is the number of copies that this run has begun.
	copyCount uint64
}

// NewNode returns a Node without replicas.
func NewNode(config Config) *Node {
	return &Node{config: config, copyMode: ModeTransfer, timer: catchup.RetransmitTimer{MinDelay: requestTimeout}}
}

// SetCopyMode selects how later requests copy history. Those in progress finish as they began.
func (n *Node) SetCopyMode(mode Mode) { n.copyMode = mode }

// ReplicaState describes a replica's part in its group.
type ReplicaState struct {
	ID replicastore.ReplicaID
	// Prefix is that of the replica's generation, or nil if it is empty.
	Prefix []byte
	// Metadata describes the entries that the replica has applied.
	Metadata replicastore.Metadata
	Term     uint64
	// Leader is zero if no leader is known.
	Leader              topology.NodeID
	Placement           []topology.NodeID
	IsReceivingSnapshot bool
}

func (s ReplicaState) isEmpty() bool { return s.Prefix == nil }

// isStateless reports whether the replica is empty, and knows no leader that could send it a snapshot.
func (s ReplicaState) isStateless() bool {
	return s.isEmpty() && s.Leader == 0 && !s.IsReceivingSnapshot
}

// Group is the Raft group of a Replica.
type Group interface {
	GetState() ReplicaState
	// EnsureCheckpoint reports whether the store has the entry at index, and otherwise brings the next checkpoint forward.
	EnsureCheckpoint(index uint64) bool
}

// Replica is the state of the repair of one replica.
type Replica struct {
	node   *Node
	shard  topology.ShardID
	group  Group
	logger *slog.Logger
	// copy is nil while the current generation has all of its history.
	copy         *historyCopy
	verification verification
	// stateSalvage is nil unless the replica is stateless.
	stateSalvage *stateSalvage
}

// AddReplica registers the node's replica of shard.
func (n *Node) AddReplica(shard topology.ShardID, group Group, logger *slog.Logger) *Replica {
	added := &Replica{node: n, shard: shard, group: group, logger: logger}
	added.verification.replica = added
	n.replicas = append(n.replicas, added)
	slices.SortFunc(n.replicas, func(left, right *Replica) int { return cmp.Compare(left.shard, right.shard) })
	return added
}

// Remove ends the repair of a replica that is deleted.
func (r *Replica) Remove() {
	r.node.replicas = slices.DeleteFunc(r.node.replicas, func(other *Replica) bool { return other == r })
	r.SetMissingHistory(nil)
	r.stateSalvage = nil
}

// LacksHistory reports whether the current generation is incomplete, or not yet durably complete.
func (r *Replica) LacksHistory() bool { return r.copy != nil }

func (n *Node) findReplica(shard topology.ShardID) *Replica {
	if index, isFound := slices.BinarySearchFunc(n.replicas, shard, func(replica *Replica, shard topology.ShardID) int {
		return cmp.Compare(replica.shard, shard)
	}); isFound {
		return n.replicas[index]
	}
	return nil
}

func (n *Node) getTime() time.Duration { return n.config.Environment.GetTime() }

// Tick fires the timeouts. It follows the tick of the transfers, which renews the budget.
func (n *Node) Tick() {
	for _, replica := range n.replicas {
		if replica.copy != nil {
			replica.copy.tick()
		}
		replica.tickStateSalvage()
	}
	for _, replica := range n.discarded {
		replica.tickStateSalvage()
	}
	n.serveRequests()
	n.requestHistory()
}

// OnPeerLoss ends the transfers from a peer whose process has probably ended.
func (n *Node) OnPeerLoss(peer topology.NodeID) {
	for _, replica := range n.replicas {
		if c := replica.copy; c != nil && c.receiver != nil && c.peer == peer {
			c.receiver.Abort()
		}
	}
}

// isCopyingDeferred lets the copies wait while a replica receives the snapshot without which it
// cannot vote, while they have no space, and while their space may depend on the deletion of the salvage copies.
func (n *Node) isCopyingDeferred() bool {
	return n.getTime() < n.deferredUntil || n.config.Environment.IsDiskCriticallyFull() || slices.ContainsFunc(n.replicas, func(replica *Replica) bool {
		state := replica.group.GetState()
		// ConfirmPeerHistory fails without a leader, so the salvage copies keep the space that the history needs.
		return state.isEmpty() && (state.IsReceivingSnapshot || state.Leader == 0 && len(n.config.SalvageCopies) > 0 && n.config.Environment.IsDiskNearlyFull())
	})
}

// requestHistory lets the shards take turns. It prefers a peer that sends nothing yet, because each has its own budget.
func (n *Node) requestHistory() {
	var due []*historyCopy
	var busyPeers []topology.NodeID
	now := n.getTime()
	for _, replica := range n.replicas {
		switch c := replica.copy; {
		case c == nil || c.isSuspended || len(c.missing.Ranges) == 0:
		case c.receiver != nil || c.isDigesting || c.isAwaiting && now < c.dueAt:
			busyPeers = append(busyPeers, c.peer)
		case now >= c.dueAt && c.writeCount < maxWriteCount:
			due = append(due, c)
		}
	}
	if len(due) == 0 || n.isCopyingDeferred() {
		return
	}
	slices.SortStableFunc(due, func(left, right *historyCopy) int { return cmp.Compare(left.dueAt, right.dueAt) })
	for len(due) > 0 && len(busyPeers) < maxCopyCount {
		index := max(0, slices.IndexFunc(due, func(c *historyCopy) bool { return !slices.Contains(busyPeers, c.peer) }))
		due[index].sendRequest()
		busyPeers = append(busyPeers, due[index].peer)
		due = slices.Delete(due, index, index+1)
	}
}

// ReceiveResponse handles the answer to a Request that is not of ModeTransfer.
func (n *Node) ReceiveResponse(from topology.NodeID, shard topology.ShardID, response *Response) {
	replica := n.findReplica(shard)
	switch {
	case response.Mode == ModeSalvaged:
		if replica = n.findSalvagingReplica(shard); replica != nil && replica.stateSalvage != nil {
			replica.stateSalvage.receiveResponse(from, response)
		}
	case replica == nil || replica.verification.receiveResponse(from, response) || replica.copy == nil:
	case response.Mode != ModePartial:
		replica.copy.receiveVersion3Response(from, response)
	case replica.copy.salvage != nil:
		replica.copy.salvage.receiveResponse(from, response)
	}
}
