package repair

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// maxMergedBytes bounds the records that one attempt of a stateSalvage takes from its peers.
const maxMergedBytes = 512 << 20

// SalvagedState is the exact checkpoint of a discarded replica, or a peer's that is not earlier, without its sealed history.
type SalvagedState struct {
	Shard      topology.ShardID
	Generation uint16
	Metadata   replicastore.Metadata
	Checkpoint kv.Reader
}

// stateSalvage completes the checkpoint of a discarded replica while no leader can send a snapshot. An attempt
// requests the checkpoint's gaps from each peer, and merges them in memory. If that fails, it
// downloads the checkpoint of a peer that has one. It stores nothing.
type stateSalvage struct {
	replica *Replica
	// The next attempt starts at dueAt, which is zero until the first tick.
	dueAt, delay time.Duration
	// isBusy is set while a task runs, and for good once the salvage has a result or cannot get one.
	isBusy bool
	// discarded is nil until the salvage copies have been read. damaged stays nil if no merge can be verified.
	discarded *salvagedReplica
	damaged   *damagedCheckpoint
	// scan is nil between attempts. received has its responses, of receivedBytes.
	scan          *peerScan
	received      []peerRecords
	receivedBytes int
	// download follows a failed merge.
	download *checkpointDownload
	result   *SalvagedState
}

// peerRecords is the content of one response.
type peerRecords struct {
	peer            topology.NodeID
	checkpointIndex uint64
	records         replicastore.Records
}

// SetStateSalvage enables ListSalvagedStates. Every peer must know ModeSalvaged.
func (n *Node) SetStateSalvage(isEnabled bool) { n.salvagesState = isEnabled }

// ListSalvagedStates returns the states that are ready for the shards of which the node has no state, and knows no leader.
func (n *Node) ListSalvagedStates() (states []SalvagedState) {
	for _, replica := range slices.Concat(n.replicas, n.discarded) {
		if s := replica.stateSalvage; s != nil && s.result != nil && replica.group.GetState().isStateless() {
			states = append(states, *s.result)
		}
	}
	return states
}

func (r *Replica) tickStateSalvage() {
	if !r.node.salvagesState || len(r.node.config.SalvageCopies) == 0 || !r.group.GetState().isStateless() {
		r.stateSalvage = nil
		return
	}
	if r.stateSalvage == nil {
		r.stateSalvage = &stateSalvage{replica: r}
		r.stateSalvage.scheduleAttempt()
	}
	r.stateSalvage.advance()
}

func (s *stateSalvage) scheduleAttempt() {
	s.delay = min(max(2*s.delay, minSalvageDelay), maxSalvageDelay)
	s.dueAt, s.scan, s.received, s.receivedBytes = s.replica.node.getTime()+s.delay, nil, nil, 0
	s.download = nil
}

func (s *stateSalvage) advance() {
	r := s.replica
	switch {
	case s.isBusy || r.node.getTime() < s.dueAt:
	case s.discarded == nil:
		s.readCheckpoint()
	case s.download != nil:
		s.download.advance()
	case s.damaged == nil:
		s.startDownload(s.listPeers())
	case s.scan == nil:
		s.scan = new(newPeerScan(r, ModeSalvaged, s.listPeers(), s.damaged.gaps))
		s.advance()
	case s.receivedBytes > maxMergedBytes || s.scan.sendDueRequest(s.damaged.gaps, 0):
		s.mergeRecords()
	}
}

// listPeers returns the members' nodes that the topology still has. The placement omits a move's source and departing nodes.
func (s *stateSalvage) listPeers() []topology.NodeID {
	config := &s.replica.node.config
	return slices.DeleteFunc(replicastore.ListNodes(s.discarded.metadata.Configuration.ListMembers()), func(node topology.NodeID) bool {
		_, cell := config.Environment.GetWorld().FindNode(node)
		return node == config.Node || cell == nil
	})
}

func (s *stateSalvage) setResult(metadata replicastore.Metadata, checkpoint kv.Reader) {
	_, generation := replicastore.ParsePrefix(s.discarded.prefix)
	s.scheduleAttempt()
	s.isBusy, s.result = true, &SalvagedState{s.replica.shard, generation, metadata, checkpoint}
}

// runTask calls done with work's error, unless the salvage has been cancelled.
func (s *stateSalvage) runTask(work func() error, done func(error)) {
	var err error
	s.isBusy = true
	s.replica.node.config.Environment.RunTask(executor.QueueBulk, func() error {
		err = work()
		return nil
	}, func() {
		if s.replica.stateSalvage == s {
			done(err)
		}
	})
}

// readCheckpoint reads the shard's latest checkpoint in the salvage copies.
func (s *stateSalvage) readCheckpoint() {
	var replicas []*salvagedReplica
	var damaged *damagedCheckpoint
	step := s.replica.newSalvageStep(kv.Range{}, 0)
	s.runTask(func() (err error) {
		if replicas, err = step.listReplicas(); len(replicas) > 0 {
			damaged, err = step.readDamagedCheckpoint(replicas[0])
		}
		return err
	}, func(err error) {
		if err != nil {
			s.replica.logger.Warn("cannot salvage the state of the discarded replica from its copy", "error", err)
			damaged = nil
		}
		if len(replicas) > 0 && (damaged != nil || err != nil) {
			s.isBusy, s.discarded, s.damaged = false, replicas[0], damaged
			s.advance()
		}
	})
}

func (s *stateSalvage) receiveResponse(from topology.NodeID, response *Response) {
	switch {
	case s.isBusy:
	case s.download != nil:
		s.download.receiveResponse(from, response)
	case s.scan != nil && s.scan.acceptResponse(from, response):
		s.received, s.receivedBytes = append(s.received, peerRecords{from, response.Index, slices.Clone(response.Records)}), s.receivedBytes+len(response.Records)
		s.advance()
	}
}

func (s *stateSalvage) mergeRecords() {
	var merged kv.Reader
	s.runTask(func() (err error) {
		merged, err = s.damaged.mergeRecords(s.received)
		return err
	}, func(err error) {
		if err == nil {
			s.setResult(s.damaged.metadata, merged)
			return
		}
		s.replica.logger.Warn("the peers have not completed the state of the discarded replica", "error", err)
		s.isBusy, s.received = false, nil
		s.startDownload(s.listPeers())
	})
}

// readDiscardedResponse answers a request of ModeSalvaged from the node's salvage copies.
func (r *Replica) readDiscardedResponse(request queuedRequest, limitBytes int, done func(*Response)) {
	step, response := r.newSalvageStep(request.Keys, limitBytes), &Response{Mode: request.Mode}
	r.node.config.Environment.RunTask(executor.QueueBulk, func() error {
		replicas, _ := step.readReplicas() // The replica's own salvage logs an unreadable copy.
		for _, replica := range slices.Backward(replicas) {
			response.Records = append(response.Records, replica.records...)
		}
		response.Index, response.Keys = step.sourceIndex, step.keys
		return nil
	}, func() { done(response) })
}
