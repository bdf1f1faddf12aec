package simulator

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/operator/recovery"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// archivedShard models a shard's objects in the archive: one checkpoint, and the log after it.
type archivedShard struct {
	checkpoint      *kv.Memory
	checkpointIndex uint64
	entries         []*raftpb.Entry
	// voters are those at the last upload of a leader.
	voters []topology.NodeID
	// timestamp is that of the last entry, or else checkpointTimestamp.
	checkpointTimestamp, timestamp hlc.Timestamp
}

func (a *archivedShard) getLastIndex() uint64 { return a.checkpointIndex + uint64(len(a.entries)) }

// addEntries ignores those that do not continue the log.
func (a *archivedShard) addEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetIndex() == a.getLastIndex()+1 {
			a.entries, a.timestamp = append(a.entries, entry), max(a.timestamp, economy.GetEntryTimestamp(replicastore.GetCommandData(entry)))
		}
	}
}

// replay returns the state and its checkpoint after the entries up to cut.
func (a *archivedShard) replay(shard topology.ShardID, cut hlc.Timestamp, trace *recovery.ChannelTrace) (*economy.State, *kv.Memory, error) {
	checkpoint := a.checkpoint.Clone()
	state, err := economy.Load(shard, checkpoint)
	if err != nil {
		return nil, nil, err
	}
	var output economy.Output
	for _, entry := range a.entries {
		if data := replicastore.GetCommandData(entry); economy.GetEntryTimestamp(data) <= cut {
			trace.RecordState(state, economy.GetEntryTimestamp(data))
			state.Apply(entry.GetIndex(), data, &output)
		}
	}
	trace.RecordState(state, archive.Latest)
	checkpoint.Apply(state.TakeCheckpoint())
	return state, checkpoint, nil
}

// archiveModel is the archive of a world with standbys.
type archiveModel struct {
	shards map[topology.ShardID]*archivedShard
	isDown bool
	// These weaken the protocol, for the tests that show what each rule is for.
	omitsGate, dropsStandbyUploads bool
}

func (s *simulation) createArchive() {
	s.archive.shards = map[topology.ShardID]*archivedShard{}
	for _, shard := range s.world.Regions.ListShards() {
		genesis := kv.NewMemory()
		genesis.Apply(economy.NewGenesis(shard, s.world.Regions, s.catalog))
		s.archive.shards[shard] = &archivedShard{checkpoint: genesis, checkpointIndex: 1}
	}
}

// startUploads does what a node with an archive does, until the process ends.
func (p *process) startUploads() {
	p.engine.Host().SetUploading(true)
	p.engine.SetStandbys(!p.archive.omitsGate)
	var uploadLogs func()
	uploadLogs = func() {
		if p.isAlive() {
			p.post(p.uploadLedLogs)
			p.scheduleAfter(p.random.drawDuration(200*time.Millisecond, time.Second), uploadLogs)
		}
	}
	uploadLogs()
}

func (p *process) uploadLedLogs() {
	const limitBytes = 1 << 20
	host := p.engine.Host()
	for _, shard := range p.engine.GetWorld().Regions.ListShards() {
		if !host.GetGroupStatus(shard).IsServing || p.archive.isDown {
			continue
		}
		archived := p.archive.shards[shard]
		log, err := host.ReadAppliedLog(shard, archived.getLastIndex(), limitBytes)
		p.requireNoError(cmp.Or(err, log.LoadStored(p.disk.store, archived.getLastIndex(), limitBytes)))
		if archived.addEntries(log.Entries); replicastore.GetLife(log.Applied.Applied.Index) == replicastore.GetLife(archived.getLastIndex()) {
			archived.voters = slices.Concat(host.ListVoterNodes(shard))
			host.SetUploadedIndex(shard, archived.getLastIndex()-1)
		}
	}
}

// uploadStandbyEntries is shard.Config.UploadEntries.
func (p *process) uploadStandbyEntries(shard topology.ShardID, entries []*raftpb.Entry, done func(isStored bool)) {
	p.scheduleAfter(p.random.drawDuration(0, 200*time.Millisecond), func() {
		if !p.isAlive() {
			return
		}
		isStored := !p.archive.isDown
		if isStored && !p.archive.dropsStandbyUploads {
			p.archive.shards[shard].addEntries(entries)
		}
		p.post(func() { done(isStored) })
	})
}
