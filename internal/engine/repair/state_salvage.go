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

// SalvagedState is the exact checkpoint of a discarded replica, without its sealed history.
type SalvagedState struct {
	Shard      topology.ShardID
	Generation uint16
	Metadata   replicastore.Metadata
	Checkpoint kv.Reader
}

// stateSalvage completes the checkpoint of a discarded replica while no leader can send a snapshot. An attempt
// requests the checkpoint's gaps from each peer, and merges them in memory. It stores nothing.
type stateSalvage struct {
	replica *Replica
	// The next attempt starts at dueAt, which is zero until the first tick.
	dueAt, delay time.Duration
	// isBusy is set while a task runs, and for good once the salvage has a result or cannot get one.
	isBusy  bool
	damaged *damagedCheckpoint
	// scan is nil between attempts. received has its responses, of receivedBytes.
	scan          *peerScan
	received      []peerRecords
	receivedBytes int
	result        *SalvagedState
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
	for _, replica := range n.replicas {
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
}

func (s *stateSalvage) advance() {
	r := s.replica
	switch {
	case s.isBusy || r.node.getTime() < s.dueAt:
	case s.damaged == nil:
		s.readCheckpoint()
	case s.scan == nil:
		peers := slices.DeleteFunc(replicastore.ListNodes(s.damaged.metadata.Configuration.ListMembers()), func(node topology.NodeID) bool {
			return node == r.node.config.Node || !slices.Contains(r.group.GetState().Placement, node)
		})
		s.scan = new(newPeerScan(r, ModeSalvaged, peers, s.damaged.gaps))
		s.advance()
	case s.receivedBytes > maxMergedBytes || s.scan.sendDueRequest(s.damaged.gaps, 0):
		s.mergeRecords()
	}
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

func (s *stateSalvage) readCheckpoint() {
	var damaged *damagedCheckpoint
	step := s.replica.newSalvageStep(kv.Range{}, 0)
	s.runTask(func() (err error) {
		damaged, err = step.readDamagedCheckpoint()
		return err
	}, func(err error) {
		if err != nil {
			s.replica.logger.Warn("cannot salvage the state of the discarded replica", "error", err)
		} else if damaged != nil {
			s.isBusy, s.damaged = false, damaged
			s.advance()
		}
	})
}

func (s *stateSalvage) receiveResponse(from topology.NodeID, response *Response) {
	if !s.isBusy && s.scan != nil && s.scan.acceptResponse(from, response) {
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
		if s.scheduleAttempt(); err != nil {
			s.isBusy = false
			s.replica.logger.Warn("the peers have not completed the state of the discarded replica", "error", err)
			return
		}
		s.result = &SalvagedState{s.replica.shard, s.damaged.generation, s.damaged.metadata, merged}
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
