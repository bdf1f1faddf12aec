package replication

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// Raft's flow control, per group.
const (
	maxAppendBytes   = 128 << 10
	maxInflightCount = 1024
	// maxInflightBytes bounds the delay that a follower's catch-up adds to the
	// leader's other traffic, when the network is the bottleneck.
	maxInflightBytes    = 512 << 10
	maxUncommittedBytes = 32 << 20
	// maxApplyBytes bounds the time that one cycle spends on one machine.
	maxApplyBytes = 512 << 10
)

// lagInterval is how often a group notes its commit index, to measure lag.
const lagInterval = 250 * time.Millisecond

// group is this node's replica of one shard.
type group struct {
	host   *Host
	logger *slog.Logger
	node   *raft.RawNode
	// hasInput means that node may have a Ready.
	hasInput  bool
	isRemoved bool
	// placement lists the nodes that should hold the shard, best leader first.
	placement []topology.NodeID

	// durableState, leader and last follow node as of the last Ready, except
	// that last includes the leader's own proposals at once.
	durableState
	leader replicaID
	last   position
	// lastChangeIndex is at least the index of the last membership change in the log.
	lastChangeIndex uint64
	// recentCommit and laggedCommit are the group's commit index as of the last
	// two multiples of lagInterval, and leaderCommit as of the last heartbeat.
	recentCommit, laggedCommit, leaderCommit uint64
	nextLagSampleAt                          time.Duration
	// isLagUnknown is set from the loss of a leader until the next heartbeat.
	isLagUnknown bool

	log raftLog
	// replicatedIndex is an index that every replica has, according to a leader.
	replicatedIndex uint64
	logUsage        logUsage
	// pendingBatch holds the group's latest record, until that is durable.
	pendingBatch      *logBatch
	mustResetLog      bool
	pendingResetCount int

	verification historyVerification

	data *replicaData
	// committed holds the entries that Raft has released for the machine.
	committed       []*raftpb.Entry
	backgroundApply *backgroundApply
	captures        []*capture
	isCheckpointDue bool
	// checkpointAllowedAt is the last time at which a due checkpoint was not skipped for a capture.
	checkpointAllowedAt time.Duration

	requestedReadTicket, confirmedReadTicket uint64
	confirmedReads                           []confirmedRead

	leaderContactAt, campaignAt time.Duration
	// lastLeaderTerm is the latest term in which a leader was known.
	lastLeaderTerm uint64
	// voteCountSinceLeader counts the later terms in which this replica has voted.
	voteCountSinceLeader uint64
	// takeoverRequest is a leader's MsgTimeoutNow that has yet to be acted on.
	takeoverRequest   *raftpb.Message
	takeoverExpiresAt time.Duration
	// leadership is nil unless this replica leads.
	leadership *leadership

	quarantine quarantine
	// reports holds each node's latest answer to this replica's probes.
	reports map[topology.NodeID]*report
	// lastProbedAt is the sentAt of the latest probe.
	lastProbedAt, nextProbeAt time.Duration
	snapshotReceiver          *snapshotReceiver
}

// newGroup creates a replica whose log holds entries, which follow start.
func newGroup(host *Host, state durableState, data *replicaData, start position, entries []*raftpb.Entry) *group {
	g := &group{
		host:            host,
		logger:          host.logger.With("shard", state.shard.String()),
		hasInput:        true,
		placement:       listPreferredLeaders(host.world, state.shard),
		durableState:    state,
		last:            start,
		recentCommit:    state.commit,
		laggedCommit:    state.commit,
		data:            data,
		leaderContactAt: host.now,
		reports:         map[topology.NodeID]*report{},
	}
	g.log.group = g
	g.log.reset(start)
	g.appendToLog(entries)
	var err error
	g.node, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(state.replica),
		ElectionTick:              2, // Raft requires tick counts, but is never ticked.
		HeartbeatTick:             1,
		Storage:                   &g.log,
		Applied:                   data.applied.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{g.logger},
	})
	mustSucceed(err)
	return g
}

func (g *group) isEmpty() bool { return g.data.generation == 0 }

func (g *group) isPlacedHere() bool { return slices.Contains(g.placement, g.host.config.Node) }

// isCaughtUp reports whether the machine is at most a few lagIntervals behind.
// That is an estimate, on which no safety rule may rely.
func (g *group) isCaughtUp() bool {
	return g.data.machine != nil && !g.isBelowFloor() && g.data.applied.index >= g.laggedCommit
}

func (g *group) tick() {
	now := g.host.now
	if now >= g.nextLagSampleAt {
		g.nextLagSampleAt = now + lagInterval
		g.laggedCommit, g.recentCommit = g.recentCommit, max(g.commit, g.leaderCommit)
	}
	g.processReady()
	g.trustCurrentLog()
	g.checkRecovery()
	if g.leadership != nil {
		g.tickLeadership()
	}
	if g.needsReports() {
		g.probePeers()
	}
	g.expireCaptures()
	g.expireSnapshotReceiver()
	g.finishHistory()
}

// step passes a message to Raft. A response from a replica that is no longer a
// member is the only error, and needs no handling.
func (g *group) step(message *raftpb.Message) {
	g.hasInput = true
	if err := g.node.Step(message); !errors.Is(err, raft.ErrStepPeerNotFound) {
		mustSucceed(err)
	}
}

// receive handles a Raft message from another replica.
func (g *group) receive(message *raftpb.Message) {
	if !g.admitMessage(message) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		g.receiveFromLeader(message)
	case raftpb.MsgForgetLeader:
		if g.processReady(); replicaID(message.GetFrom()) == g.leader && message.GetTerm() == g.term {
			g.suspectLeader()
		}
	case raftpb.MsgTimeoutNow:
		g.takeoverRequest, g.takeoverExpiresAt = message, g.host.now+handoverTimeout
		g.processReady()
		g.tryTakeover()
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		g.receiveResponse(message)
	default:
		g.step(message)
	}
}

func (g *group) receiveFromLeader(message *raftpb.Message) {
	isHeartbeat := message.GetType() == raftpb.MsgHeartbeat
	if message.GetTerm() >= g.term {
		g.leaderContactAt = g.host.now
		if isHeartbeat {
			g.replicatedIndex, g.leaderCommit = message.GetIndex(), message.GetRejectHint()
			if g.isLagUnknown {
				g.isLagUnknown, g.laggedCommit, g.recentCommit = false, g.leaderCommit, g.leaderCommit
			}
		}
	}
	// Responses would accumulate behind a stalled write. The leader sends again.
	if isHeartbeat || g.host.getLogWriteAge() < stalledDiskTimeout {
		g.step(message)
	}
}

// processReady takes Raft's output: it queues log records and messages, and
// collects committed entries.
func (g *group) processReady() {
	for g.hasInput && !g.isRemoved {
		if !g.node.HasReady() {
			g.hasInput = false
			return
		}
		ready := g.node.Ready()
		g.persist(&ready)
		g.updateRole(ready.SoftState)
		g.committed = append(g.committed, ready.CommittedEntries...)
		g.addConfirmedReads(ready.ReadStates)
		for _, message := range ready.Messages {
			g.routeMessage(message)
		}
	}
}

// persist queues a log record unless only the commit index has changed, which
// a restarted replica can learn again.
func (g *group) persist(ready *raft.Ready) {
	if state := ready.HardState; state != nil {
		if vote := replicaID(state.GetVote()); vote != 0 && (vote != g.vote || state.GetTerm() != g.term) {
			g.voteCountSinceLeader++
			defer g.postponeCampaign()
		}
		g.term, g.vote, g.commit = state.GetTerm(), replicaID(state.GetVote()), state.GetCommit()
	}
	var replacedData *replicaData
	if !raft.IsEmptySnap(ready.Snapshot) {
		replacedData = g.switchToReceivedSnapshot()
	}
	g.appendToLog(ready.Entries)
	if ready.MustSync || replacedData != nil {
		g.writeRecord(ready.Entries, replacedData)
	}
}

func (g *group) appendToLog(entries []*raftpb.Entry) {
	mustSucceed(g.log.Append(entries))
	for _, entry := range entries {
		g.last = getPosition(entry)
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			g.lastChangeIndex = entry.GetIndex()
		}
	}
	g.lastChangeIndex = min(g.lastChangeIndex, g.last.index)
}

func (g *group) routeMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		for _, response := range message.GetResponses() {
			g.respondWhenDurable(response)
		}
	case raftpb.MsgStorageApply:
		// applyCommitted acknowledges the entries as it applies them.
	case raftpb.MsgVote:
		// Raft would send this before the term is durable, and a candidate that
		// crashed in between could win the same term twice.
		g.respondWhenDurable(message)
	case raftpb.MsgApp:
		g.sendAppend(message)
	case raftpb.MsgSnap:
		g.startCatchUp(replicaID(message.GetTo()))
	case raftpb.MsgHeartbeat:
		g.sendHeartbeat(message)
	case raftpb.MsgHeartbeatResp:
		message.Reject = new(!g.isFitToLead())
		g.reportHistory(message)
		g.reportDiskSpace(message)
		leader := g.getRecipient(message)
		leader.sendLater(raftMessage{g.shard, message})
		leader.hasReadAcknowledgement = leader.hasReadAcknowledgement || len(message.GetContext()) > 0
	default:
		g.send(message)
	}
}

func (g *group) getRecipient(message *raftpb.Message) *peer {
	return g.host.getPeer(replicaID(message.GetTo()).getNode())
}

func (g *group) send(message *raftpb.Message) {
	g.getRecipient(message).send(raftMessage{g.shard, message})
}

// onPeerLoss reacts to evidence that the process on node has ended.
func (g *group) onPeerLoss(node topology.NodeID) {
	g.processReady()
	if g.leadership != nil {
		g.resetFollowers(node)
	} else if g.leader != 0 && g.leader.getNode() == node {
		g.suspectLeader()
	}
}

func (g *group) onPeerRestart(node topology.NodeID) {
	g.onPeerLoss(node)
	if g.quarantine.isActive {
		g.probeNode(node)
	}
}
