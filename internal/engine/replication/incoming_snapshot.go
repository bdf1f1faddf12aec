package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// incomingSnapshot stores a snapshot in a new generation and loads it, while
// the replica's current data stays in use. Only then does Raft see it.
type incomingSnapshot struct {
	group    *group
	receiver *catchup.Receiver
	address  catchup.Address
	// data is nil once the group has switched to it.
	data *replicaData
	// index is that of the checkpoint, or zero before the first chunk.
	index uint64
}

// openSnapshotSink returns nil while a later leader's snapshot is arriving, or the last one is still being stored.
func (g *group) openSnapshotSink(receiver *catchup.Receiver, address catchup.Address) catchup.Sink {
	if previous := g.incomingSnapshot; previous != nil && previous.address.Term > address.Term || g.data.isReusingHistory {
		return nil
	}
	g.abortIncomingSnapshot()
	g.incomingSnapshot = &incomingSnapshot{g, receiver, address, g.host.newReplicaData(g.shard, g.host.allocateGeneration(g.data.generation)), 0}
	return g.incomingSnapshot
}

func (g *group) abortIncomingSnapshot() {
	if g.incomingSnapshot != nil {
		g.incomingSnapshot.receiver.Abort()
	}
}

// CanStore implements catchup.Sink.
func (*incomingSnapshot) CanStore() bool { return true }

// Store implements catchup.Sink. The last chunk counts as stored only once the snapshot is installed.
func (s *incomingSnapshot) Store(chunk *catchup.Chunk, done func(error)) {
	host, data := s.group.host, s.data
	if s.index == 0 {
		s.index = catchup.GetSnapshotIndex(chunk)
	}
	var metadata replicastore.Metadata
	var missing *replicastore.MissingHistory
	var archive catchup.Archive
	host.runTask(executor.QueueStore, func() (err error) {
		if err = catchup.StoreSnapshotChunk(host.config.Store, data.reader.Prefix, chunk); err != nil || !chunk.IsLast {
			return err
		}
		// data.reader fails once the transfer is aborted.
		reader := &replicastore.Reader{Source: host.config.Store, Prefix: data.reader.Prefix}
		if metadata, err = replicastore.LoadMetadata(reader); err == nil {
			missing, err = replicastore.LoadMissingHistory(reader)
		}
		if err == nil {
			archive, err = catchup.LoadArchive(reader)
		}
		return err
	}, func() {
		if !chunk.IsLast || data.reader.IsRetired() {
			done(nil)
			return
		}
		data.setStoredCheckpoint(metadata)
		data.initialMissing, data.archive = missing, archive
		host.runTask(executor.QueueBulk, host.config.Store.Flush, func() {
			host.loadMachine(s.group.shard, data, func() {
				s.install()
				done(nil)
			})
		})
	})
}

// install offers the snapshot to Raft, which ignores it if the replica has caught up, or if it is of an earlier term and not inherited.
func (s *incomingSnapshot) install() {
	g := s.group
	g.processReady()
	message := &raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(uint64(s.address.From)), Term: &s.address.Term, Snapshot: s.data.checkpoint.ToRaft()}
	if s.isInherited() {
		g.stepInheritedSnapshot(message)
	} else {
		g.step(message)
	}
	g.processReady()
}

// Close implements catchup.Sink.
func (s *incomingSnapshot) Close(error) {
	if s.group.incomingSnapshot = nil; s.data != nil {
		s.group.host.deleteData(s.data)
	}
}

// switchToIncomingSnapshot replaces the group's data and log, and returns what releases the
// previous data, which a restart needs until the next log record is durable.
func (g *group) switchToIncomingSnapshot() (onDurable func()) {
	previous := g.data
	g.retireData()
	g.data, g.incomingSnapshot.data = g.incomingSnapshot.data, nil
	g.repair.SetMissingHistory(g.data.initialMissing)
	g.applier.acknowledgeApplied(g.applier.committed)
	g.applier.committed, g.logUsage.mustReset = nil, true
	g.log.reset(g.data.Applied)
	g.host.counters.snapshotCount++
	g.logger.Info("installed a snapshot", "index", g.data.Applied.Index, "lacks_history", g.repair.LacksHistory())
	g.announceMachine()
	return g.releaseData(previous)
}
