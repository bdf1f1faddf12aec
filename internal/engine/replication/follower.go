package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// minRepeatInterval allows one repetition of a message per tick, even if the
// previous tick was late.
const minRepeatInterval = tickInterval * 3 / 4

// follower is the leader's view of another member, and paces the messages to it.
type follower struct {
	group      *group
	leadership *leadership
	replica    replicaID
	// match and isReplicating follow Raft's progress as of the last tick.
	match         uint64
	isReplicating bool
	respondedAt   time.Duration
	// status is the last one received, which may not be the last one sent. Its heartbeat is nil unless it is of the follower's current run.
	status replicaStatus
	// eligibleSince is when the follower became able to lead, or zero if it is not.
	eligibleSince time.Duration

	// deferredAppend has no entries, and is sent with the next heartbeat.
	deferredAppend  *raftpb.Message
	lastAppendIndex uint64
	lastAppendAt    time.Duration
	// isProbeRepeated means that Raft has emitted the last append again, and that
	// neither an append response nor a tick has come since.
	isProbeRepeated bool
	lastHeartbeatAt time.Duration

	catchUp catchUp
}

func (f *follower) hasRespondedWithin(timeout time.Duration) bool {
	return f.group.host.now-f.respondedAt < timeout
}

// isCaughtUp reports whether the follower has what was committed a moment ago.
func (f *follower) isCaughtUp() bool {
	return f.hasRespondedWithin(leaderTimeout) && f.isReplicating && f.match >= f.group.lag.laggedCommit
}

// send takes one of Raft's appends, heartbeats or snapshots for the follower.
func (f *follower) send(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp:
		f.sendAppend(message)
	case raftpb.MsgHeartbeat:
		f.sendHeartbeat(message)
	default:
		f.catchUp.start()
	}
}

// sendAppend holds back the appends that Raft emits only to announce a commit
// index, which would double the frames per commit. Those that it emits to
// recover from a loss look the same, so the latest one goes out on the tick.
func (f *follower) sendAppend(message *raftpb.Message) {
	now := f.group.host.now
	if len(message.GetEntries()) == 0 {
		f.deferredAppend = message
		return
	}
	// While it probes, Raft repeats the append on every heartbeat response, and
	// reads cause a heartbeat in each cycle.
	if message.GetIndex() == f.lastAppendIndex && now-f.lastAppendAt < minRepeatInterval {
		f.isProbeRepeated = true
		return
	}
	f.deferredAppend, f.lastAppendIndex, f.lastAppendAt = nil, message.GetIndex(), now
	f.group.send(message)
}

// sendHeartbeat sends a silent follower one heartbeat per tick, however many
// reads there are, so that it does not wake up to a backlog of them.
func (f *follower) sendHeartbeat(heartbeat *raftpb.Message) {
	g := f.group
	if !f.hasRespondedWithin(leaderTimeout) && g.host.now-f.lastHeartbeatAt < minRepeatInterval {
		return
	}
	f.lastHeartbeatAt = g.host.now
	status := replicaStatus{shard: g.shard, heartbeat: heartbeat, commitIndex: g.commit, replicatedIndex: g.log.replicatedIndex}
	g.getRecipient(heartbeat).send(g.host.protocol.encodeStatus(status))
}

func (f *follower) recordStatus(status replicaStatus) {
	if f.status = status; !status.isEligibleLeader {
		f.eligibleSince = 0
	} else if f.eligibleSince == 0 {
		f.eligibleSince = f.group.host.now
	}
}

// receiveResponse handles the follower's answer to an append or a heartbeat of the current term.
func (f *follower) receiveResponse(response *raftpb.Message) {
	g, isAppendResponse := f.group, response.GetType() == raftpb.MsgAppResp
	if f.respondedAt = g.host.now; isAppendResponse {
		f.isProbeRepeated = false
		if response.GetIndex() == g.log.last.Index && g.logUsage.pendingBatch == g.host.logWriter.filling {
			g.host.logWriter.delayedUntil = 0 // The commit now waits only for the local write.
		}
	}
	// For each heartbeat response, Raft would assemble the whole probe again. A
	// follower that resumes after a pause sends hundreds of them at once.
	if f.isProbeRepeated {
		return
	}
	if g.step(response); !f.isReplicating {
		g.processReady() // sendAppend must see a repeated probe before the next response.
	}
	if isAppendResponse {
		f.catchUp.receiveAppendResponse(response)
	}
}

// reset forgets what was in flight to a follower whose process has probably ended.
func (f *follower) reset() {
	f.status.heartbeat = nil
	f.catchUp.returnToRaft()
	f.pauseReplication()
}

func (f *follower) pauseReplication() {
	f.eligibleSince, f.isReplicating = 0, false
	f.group.node.ReportUnreachable(uint64(f.replica))
}

func (f *follower) tick() {
	if !f.hasRespondedWithin(leaderTimeout) && f.isReplicating {
		f.pauseReplication()
	}
	f.catchUp.tick()
	// For a follower that has the entries, the heartbeat carries the commit index.
	if deferred := f.deferredAppend; deferred != nil && (f.match < deferred.GetIndex() || !f.isReplicating) {
		f.group.send(deferred)
	}
	f.deferredAppend, f.isProbeRepeated = nil, false
}
