package simulator

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/lab/checker"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/operator/audit"
)

const (
	// stateHashInterval is the number of entries between comparisons of the
	// whole state. The outputs of every entry are compared.
	stateHashInterval = 16
	// maxTimestampLead bounds how far one bad clock may move the world's time forward.
	maxTimestampLead = time.Second
)

type entryID struct {
	shard topology.ShardID
	index uint64
}

// replicaComparer checks that all replicas, in all their lives, compute the same at each index.
type replicaComparer struct {
	*process
	states map[topology.ShardID]*economy.State
}

func (c replicaComparer) OnLoad(shard topology.ShardID, _ uint64, state *economy.State) func() {
	return func() { c.states[shard] = state }
}

func (replicaComparer) OnReset(topology.ShardID) {}

func (c replicaComparer) OnApply(shard topology.ShardID, index uint64, output *economy.Output) {
	var encoded []byte
	for _, result := range output.Results {
		encoded = result.Append(encoded)
	}
	for _, completion := range output.Completions {
		encoded = completion.Result.Append(encoded)
	}
	digest := xxhash.Sum64(encoded) + uint64(output.Timestamp)
	if index%stateHashInterval == 0 {
		digest += c.states[shard].GetHash()
	}
	if expected, isKnown := c.digests[entryID{shard, index}]; !isKnown && c.observer != nil {
		c.observer.RecordEntry(c.states[shard], output, c.engine.GetServedTerm(shard), c.getWallTime())
	} else if isKnown && digest != expected {
		c.failRun("G1: shard=%s index=%d: node=%d computed digest=%x, but an earlier replica computed %x", shard, index, c.id, digest, expected)
	}
	c.digests[entryID{shard, index}] = digest
	if output.Timestamp > c.getWallTime().Add(c.cellClockLead+maxTimestampLead) {
		c.failRun("shard=%s index=%d has a timestamp %d microseconds in the future", shard, index, output.Timestamp-c.getWallTime())
	}
}

// requireWithin runs until findProblem returns "", and fails the run after timeout.
func (s *simulation) requireWithin(timeout time.Duration, phase string, findProblem func() string) {
	for deadline := s.now + timeout; ; s.runFor(pollInterval) {
		problem := findProblem()
		if problem == "" {
			return
		}
		if s.now >= deadline {
			s.failRun("liveness: %v after %s: %s\n%s", timeout, phase, problem, s.describeReplicas())
		}
	}
}

// awaitRecovery requires a world without faults to finish all work.
func (s *simulation) awaitRecovery() {
	startedAt := s.now
	s.requireWithin(recoveryTimeout, "the last fault", func() string {
		if s.unfinishedCount > 0 {
			return fmt.Sprintf("%d writes have no final result", s.unfinishedCount)
		}
		if problem := s.findUnreadyShard(); problem != "" {
			return problem
		}
		for _, shard := range s.world.Regions.ListShards() {
			if count := s.findLeader(shard).process.engine.GetState(shard).Outbox().Len(); count > 0 {
				return fmt.Sprintf("shard=%s has %d unacknowledged messages", shard, count)
			}
		}
		return ""
	})
	s.result.RecoveryTime = max(s.result.RecoveryTime, s.now-startedAt)
}

// findLeader returns the machine that serves shard in the highest term, or nil.
func (s *simulation) findLeader(shard topology.ShardID) (leader *machine) {
	var term uint64
	for _, candidate := range s.machines {
		if candidate.region == shard.Region() && candidate.process != nil {
			if status := candidate.process.engine.Host().GetGroupStatus(shard); status.IsServing && status.Term > term {
				leader, term = candidate, status.Term
			}
		}
	}
	return leader
}

func (s *simulation) listShardMachines(shard topology.ShardID) (machines []*machine) {
	for _, node := range s.world.FindShardCell(shard).Nodes {
		machines = append(machines, s.machines[node.ID-1])
	}
	return machines
}

// getReplicaStatus returns the zero value unless the machine runs with the latest
// topology and has a replica of shard.
func (m *machine) getReplicaStatus(shard topology.ShardID) replication.ReplicaStatus {
	if m.process != nil && m.process.engine.GetWorld().Version == m.world.Version {
		for _, status := range m.process.engine.Host().GetStatus().Replicas {
			if status.Shard == shard {
				return status
			}
		}
	}
	return replication.ReplicaStatus{}
}

// isReplicaReady reports whether the machine has a caught-up voter of shard,
// whose membership is that of the latest topology.
func (m *machine) isReplicaReady(shard topology.ShardID) bool {
	status := m.getReplicaStatus(shard)
	return status.IsReady && status.IsPlaced
}

func (s *simulation) findUnreadyShard() string {
	for _, shard := range s.world.Regions.ListShards() {
		if s.findLeader(shard) == nil {
			return fmt.Sprintf("shard=%s has no leader", shard)
		}
		for _, member := range s.listShardMachines(shard) {
			if !member.isReplicaReady(shard) {
				return fmt.Sprintf("shard=%s is not ready on node=%d", shard, member.id)
			}
		}
	}
	return ""
}

func (s *simulation) describeReplicas() string {
	var text strings.Builder
	for _, member := range s.machines {
		if member.process == nil {
			fmt.Fprintf(&text, "  node=%d is down\n", member.id)
			continue
		}
		for _, status := range member.process.engine.Host().GetStatus().Replicas {
			fmt.Fprintf(&text, "  node=%d topology=%d shard=%s replica=%x %s term=%d leader=%d applied=%d commit=%d last=%d voters=%v learners=%v waiting_for=%v\n",
				member.id, member.process.engine.GetWorld().Version, status.Shard, status.Replica, status.State, status.Term, status.Leader,
				status.AppliedIndex, status.CommitIndex, status.LastIndex, status.Voters, status.Learners, status.WaitingFor)
		}
	}
	return text.String()
}

// startAudit captures every running replica at one cut, and calls done with the
// report, or with an error if some shard could not be captured.
func (s *simulation) startAudit(auditor *audit.Auditor, done func(*audit.Report, error)) {
	const cutDelay, captureTimeout = 200 * time.Millisecond, 800 * time.Millisecond
	cut := s.getWallTime().Add(cutDelay)
	for _, member := range s.machines {
		if s.cellClockLead > 0 && member.process != nil {
			cut = max(cut, hlc.Timestamp(member.process.engine.GetStatus().Timestamp).Add(cutDelay))
		}
	}
	var replicas []audit.Replica
	layout := s.world.Regions
	for _, shard := range layout.ListShards() {
		for _, member := range s.listShardMachines(shard) {
			if process := member.process; process != nil {
				process.post(func() {
					process.engine.CaptureShard(shard, cut, true, func(snapshot kv.Snapshot, index uint64, err error) {
						if err == nil {
							process.post(func() { replicas = append(replicas, newAuditReplica(shard, member.id, index, snapshot)) })
						}
					})
				})
			}
		}
	}
	s.scheduleAfter(cutDelay+captureTimeout, func() { done(s.finishAudit(auditor, replicas, layout, cut)) })
}

func newAuditReplica(shard topology.ShardID, node topology.NodeID, index uint64, snapshot kv.Snapshot) audit.Replica {
	return audit.Replica{Shard: shard, Node: node, Index: index, ReadRecords: func(visit func(key, value []byte) error) error {
		return kv.ScanRange(snapshot, []byte{0}, []byte{math.MaxUint8}, visit)
	}}
}

func (s *simulation) finishAudit(auditor *audit.Auditor, replicas []audit.Replica, layout topology.Layout, cut hlc.Timestamp) (*audit.Report, error) {
	for _, replica := range replicas {
		s.requireNoError(auditor.AddReplica(replica))
	}
	return auditor.Finish(layout, cut)
}

// auditUnderLoad checks conservation on a cut through the running workload and faults.
func (s *simulation) auditUnderLoad() {
	s.startAudit(new(audit.Auditor), func(report *audit.Report, err error) {
		if err != nil {
			return // A fault kept some shard from reaching the cut.
		}
		if s.result.EventCounts["audit_under_load"]++; report.ViolationCount > 0 {
			s.failRun("G3: audit under load: %s", strings.Join(report.Violations, "\n"))
		}
	})
}

// checkDeadlines follows awaitRecovery.
func (s *simulation) checkDeadlines() {
	report := s.observer.Check()
	s.result.Failures = append(s.result.Failures, report.Violations...)
	for name, count := range report.CaseCounts {
		s.result.EventCounts[name] += count
	}
}

func (s *simulation) checkHistory() {
	isDumped := false
	s.startAudit(checker.NewDumpAuditor(s.recorder, history.PhaseFinal), func(report *audit.Report, err error) {
		s.requireNoError(err)
		s.requireNoError(checker.FinishDump(s.recorder, history.PhaseFinal, report))
		isDumped = true
	})
	s.runUntil(never, func() bool { return isDumped })
	for _, member := range s.machines {
		member.killProcess()
	}
	s.writer.Flush()
	recorded, err := history.Open(bytes.NewReader(s.historyBuffer.Bytes()), int64(s.historyBuffer.Len()))
	s.requireNoError(err)
	report, err := checker.Check(recorded, 1)
	s.requireNoError(err)
	for _, violation := range report.Violations {
		s.result.Failures = append(s.result.Failures, violation.String())
	}
	s.result.EventCounts["player_compared"] += int(report.PlayerCount - report.UndeterminedPlayerCount)
	s.result.EventCounts["player_undetermined"] += int(report.UndeterminedPlayerCount)
}
