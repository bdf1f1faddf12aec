package replication

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

const (
	// A salvage starts minSalvageDelay after a refusal, unless a chunk arrives. Each incomplete one doubles the delay.
	minSalvageDelay = 2 * time.Second
	maxSalvageDelay = 2 * time.Minute
	// maxMergeAttemptCount is the number of unanswered requests after which a salvage skips a member.
	maxMergeAttemptCount = 4
)

// historySalvage recovers history that no member has whole. Ordinary requests continue
// meanwhile, and an answer to one cancels it. It has three stages:
//
//  1. It reads the node's salvage copies, which leaves only the damaged blocks missing.
//  2. It merges the records that each other member has in what remains of the counted ranges.
//  3. It accepts the ranges whose records then match the counts in the replica's checkpoint.
type historySalvage struct {
	// isBusy is set while a task runs.
	isBusy  bool
	counted kv.Ranges
	// unread has the keys that the first stage has yet to read.
	unread kv.Ranges
	// nodes are the members that remain, and unmerged the keys to request from the first of them.
	nodes    []topology.NodeID
	unmerged kv.Ranges
	// attemptCount has the unanswered requests. The last one times out at dueAt.
	attemptCount int
	dueAt        time.Duration
}

// salvageSchedule is the zero value until a member refuses a request, and again after each chunk.
type salvageSchedule struct {
	startAt, delay time.Duration
	active         *historySalvage
}

func (s *salvageSchedule) recordRefusal(now time.Duration) {
	if s.startAt == 0 {
		s.delay = min(max(2*s.delay, minSalvageDelay), maxSalvageDelay)
		s.startAt = now + s.delay
	}
}

func (g *group) advanceSalvage() {
	receiver := g.data.historyReceiver
	if receiver == nil || len(receiver.ranges) == 0 || receiver.salvage.startAt == 0 || g.host.now < receiver.salvage.startAt {
		return
	}
	salvage := receiver.salvage.active
	if salvage == nil {
		g.beginSalvage()
		return
	} else if salvage.isBusy {
		return
	}
	if salvage.unread = salvage.unread.Intersect(receiver.ranges...); len(salvage.unread) > 0 {
		g.readSalvageCopies(salvage)
		return
	}
	for ; len(salvage.nodes) > 0; salvage.selectNextNode() {
		if g.host.now < salvage.dueAt {
			return
		}
		if salvage.unmerged = salvage.unmerged.Intersect(receiver.ranges...); len(salvage.unmerged) > 0 && salvage.attemptCount < maxMergeAttemptCount {
			salvage.dueAt = g.host.now + g.host.historyTimer.getDelay(historyRequestTimeout)<<salvage.attemptCount
			salvage.attemptCount++
			g.host.getPeer(salvage.nodes[0]).send(&historyRequest{shard: g.shard, minIndex: receiver.index, keys: salvage.unmerged[0], isPartial: true})
			return
		}
	}
	// A record of a later entry than the checkpoint's could take the place of a lost one in a count.
	if g.ensureCheckpoint(receiver.sourceIndex) {
		g.finishSalvage()
	}
}

func (s *historySalvage) selectNextNode() {
	s.nodes, s.unmerged, s.attemptCount, s.dueAt = s.nodes[1:], s.counted, 0, 0
}

// runSalvageTask calls done and then advances the active salvage, unless that is cancelled first.
func (g *group) runSalvageTask(queue executor.Queue, work func() error, done func()) {
	data, receiver := g.data, g.data.historyReceiver
	salvage := receiver.salvage.active
	salvage.isBusy = true
	g.host.runTask(queue, work, func() {
		if salvage.isBusy = false; receiver.salvage.active == salvage && data.historyReceiver == receiver && !receiver.isFinishing && !data.isRetired() {
			done()
			g.advanceSalvage()
		}
	})
}

// readCheckpoint returns a task that calls read with a snapshot of the replica, unless that has been deleted.
func (g *group) readCheckpoint(read func(checkpoint kv.Reader) error) func() error {
	host, prefix := g.host, g.data.reader.prefix
	return func() error {
		snapshot := newPrefixSnapshot(host.config.Store, prefix)
		defer host.closeSnapshot(snapshot)
		if _, err := loadCheckpointMetadata(snapshot); errors.Is(err, ErrNoReplica) {
			return nil
		} else if err != nil {
			return err
		}
		return read(snapshot)
	}
}

func (g *group) beginSalvage() {
	host, receiver, salvage := g.host, g.data.historyReceiver, &historySalvage{}
	receiver.restartUnits(host.config.History)
	receiver.salvage.active = salvage
	var counted kv.Ranges
	g.runSalvageTask(executor.QueueBulk, g.readCheckpoint(func(checkpoint kv.Reader) (err error) {
		counted, err = host.config.History.ListCountedRanges(g.shard, checkpoint)
		return err
	}), func() {
		salvage.counted, salvage.unmerged = counted, counted
		if len(host.config.SalvageCopies) > 0 {
			salvage.unread = receiver.ranges
		}
		if host.world.GetClusterVersion() >= format.Version3 {
			salvage.nodes = g.listHistorySources()
		}
	})
}

// readSalvageCopies takes one step of the first stage.
func (g *group) readSalvageCopies(salvage *historySalvage) {
	step := &salvageStep{
		config: &g.host.config, world: g.host.world, shard: g.shard, replica: g.replica, applied: g.data.applied,
		keys: salvage.unread[0], counted: salvage.counted, limitBytes: salvageStepMultiple * g.host.config.Tuning.SnapshotChunkBytes,
	}
	minIndex := g.data.historyReceiver.index
	var err error
	g.runSalvageTask(executor.QueueBulk, func() error {
		err = step.readCopies(minIndex)
		return nil
	}, func() {
		if err != nil {
			g.logger.Warn("cannot read a salvage copy", "error", err)
		}
		salvage.unread = salvage.unread.Subtract(step.keys)
		g.storeSalvagedRecords(step.records, step.complete, step.sourceIndex, func() {})
	})
}

func (g *group) receivePartialChunk(chunk *historyChunk, from topology.NodeID) {
	salvage := g.data.historyReceiver.salvage.active
	switch {
	case salvage == nil || salvage.attemptCount == 0 || salvage.nodes[0] != from || len(g.data.historyReceiver.ranges) == 0:
	case chunk.index != 0 && bytes.Equal(chunk.keys.Lower, salvage.unmerged[0].Lower) && len(kv.Ranges{chunk.keys}.Subtract(salvage.counted...)) == 0:
		salvage.unmerged, salvage.attemptCount, salvage.dueAt = salvage.unmerged.Subtract(chunk.keys), 0, 0
		g.storeSalvagedRecords(chunk.records, nil, chunk.index, func() {})
	}
}

// finishSalvage is the third stage.
func (g *group) finishSalvage() {
	receiver := g.data.historyReceiver
	missing := receiver.ranges
	var complete kv.Ranges
	g.runSalvageTask(executor.QueueBulk, g.readCheckpoint(func(checkpoint kv.Reader) (err error) {
		complete, err = g.host.config.History.ListCompleteRanges(g.shard, checkpoint, missing)
		return err
	}), func() {
		g.storeSalvagedRecords(nil, complete, 0, func() {
			receiver.salvage.active, receiver.salvage.startAt = nil, 0
			if len(receiver.ranges) > 0 {
				g.logger.Warn("no replica has supplied the missing history; if that lasts while every node runs, keep the salvage directories and restore a backup",
					"range_count", len(receiver.ranges), "first_range", fmt.Sprintf("%x", receiver.ranges[0]))
			}
		})
	})
}

// storeSalvagedRecords stores those of records that are in a missing range, and that complete
// is no longer missing. sourceIndex is the latest checkpoint that the records may be from.
func (g *group) storeSalvagedRecords(records []byte, complete kv.Ranges, sourceIndex uint64, done func()) {
	host, receiver, prefix := g.host, g.data.historyReceiver, g.data.reader.prefix
	previous := receiver.ranges
	receiver.ranges, receiver.sourceIndex = previous.Subtract(complete...), max(receiver.sourceIndex, sourceIndex)
	batch := receiver.toBatch()
	g.runSalvageTask(executor.QueueStore, func() error {
		var lastUnit []byte
		decoder := wire.NewDecoder(records)
		for decoder.Len() > 0 {
			if key, value := decoder.ReadBytes(), decoder.ReadBytes(); previous.Contains(key) {
				if unit := host.config.History.GetUnitPrefix(key); unit != nil && !bytes.Equal(unit, lastUnit) {
					lastUnit = unit
					batch.DeleteRange(unit, kv.GetPrefixEnd(unit))
				}
				batch.SetShared(key, value)
			}
		}
		if err := decoder.Err(); err != nil {
			return fmt.Errorf("history of shard=%s: %w", g.shard, err)
		}
		return host.config.Store.Write(prefix, batch)
	}, func() {
		host.checkpoints.hasUnflushedWrites = true
		done()
	})
}
