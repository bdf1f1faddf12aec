package replication

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// A round flushes the store if CheckpointLogBytes/minFlushSizeDivisor are unflushed,
// or after the last shard. A lightly loaded node would otherwise create many small files.
const minFlushSizeDivisor = 64

// checkpointStepCost is about the CPU time of one Machine.ContinueCheckpoint.
const checkpointStepCost = 500 * time.Microsecond

// minChecksumReadBytes is how much earlier history a small checkpoint may read for its checksums. A larger one may read its own size.
const minChecksumReadBytes = 2 << 20

// maxCheckpointIntervalFactor bounds how far large checkpoints stretch Tuning.CheckpointInterval (journal/store-tuning.md).
const maxCheckpointIntervalFactor = 5

// checkpointRound checkpoints one shard, flushes the store, and then truncates
// the log. The shards take turns at even intervals, so that their cost in CPU,
// memory and disk writes is steady (journal/tails.md).
type checkpointRound struct {
	// The next round starts at startAt, or when counters.logBytes reaches startLogBytes.
	startAt       time.Duration
	startLogBytes uint64
	// startedLogBytes is counters.logBytes at the start of the current round.
	startedLogBytes uint64
	// nextGroupIndex is the next round's shard, as an index of Host.groups.
	nextGroupIndex int
	// flushedBytes is counters.checkpointBytes at the start of the last flush.
	flushedBytes         uint64
	isActive, isFlushing bool
	hasUnflushedWrites   bool
	// isPostponed is set once a checkpoint of the current round has moved startAt.
	isPostponed bool
}

// checkpointer takes one group's checkpoints: in its turn, and before the entries that captures name.
type checkpointer struct {
	group    *group
	captures []*capture
	// isAwaited means that a transfer to a peer cannot start before the due checkpoint.
	isDue, isAwaited bool
	// allowedAt is the last time at which a due checkpoint was not skipped for a capture.
	allowedAt time.Duration
}

// checkpointJob is one machine's checkpoint in progress.
type checkpointJob struct {
	metadata  replicastore.Metadata
	captures  []*capture
	archive   catchup.ArchiveUpdate
	isWriting bool
	// storesChecksums is protocol.storesChecksums as of the start of the write.
	storesChecksums bool
	rowChecksum     uint64
	// stepCount is the number of encoding steps that have been submitted.
	stepCount int
	// unwrittenBytes is replicaData.unwrittenBytes as of the job's start.
	unwrittenBytes int
}

// IsEncodingLargeCheckpoint reports whether the next cycles will follow each other without a pause.
func (h *Host) IsEncodingLargeCheckpoint() bool {
	const minStepCount = 6
	return slices.ContainsFunc(h.groups, func(g *group) bool {
		return g.data.isEncodingCheckpoint() && g.data.checkpointJob.stepCount >= minStepCount
	})
}

func (d *replicaData) isEncodingCheckpoint() bool {
	return d.checkpointJob != nil && !d.checkpointJob.isWriting
}

// getRoundLimits returns the most time and log between the starts of two rounds.
func (h *Host) getRoundLimits() (interval time.Duration, logBytes int) {
	tuning, groupCount := h.config.Tuning, max(1, len(h.groups))
	return tuning.CheckpointInterval / time.Duration(groupCount), max(1, tuning.CheckpointLogBytes/groupCount)
}

// scheduleCheckpointRound varies the limits, so that the nodes of a cell do
// not all checkpoint at the same time.
func (h *Host) scheduleCheckpointRound() {
	interval, logBytes := h.getRoundLimits()
	h.checkpoints.startAt = h.now + interval - h.drawDuration(interval/4)
	h.checkpoints.startLogBytes = h.counters.logBytes + uint64(logBytes-h.config.Random.IntN(logBytes/4+1))
}

// postponeCheckpointRound follows a checkpoint of sizeBytes. Busy records change many times between two
// checkpoints, so a longer interval writes fewer per request. The limit on the log still bounds a restart.
func (h *Host) postponeCheckpointRound(sizeBytes int) {
	round := &h.checkpoints
	if !round.isActive || round.isPostponed {
		return
	}
	interval, _ := h.getRoundLimits()
	paced := time.Duration(sizeBytes) * (time.Second / time.Duration(h.config.Tuning.CheckpointBytesPerSecond))
	if delay := min(paced, maxCheckpointIntervalFactor*interval) - interval; delay > 0 {
		// Nodes with equal loads would otherwise stay in phase.
		round.startAt += delay - h.drawDuration(delay/2)
	}
	round.isPostponed = true
}

func (h *Host) startCheckpointRound() {
	round := &h.checkpoints
	round.isActive, round.isPostponed, round.startedLogBytes = true, false, h.counters.logBytes
	h.scheduleCheckpointRound()
	if round.nextGroupIndex < len(h.groups) {
		h.groups[round.nextGroupIndex].checkpointer.isDue = true
	}
	if round.nextGroupIndex++; round.nextGroupIndex >= len(h.groups) {
		round.nextGroupIndex = 0
	}
}

func (h *Host) advanceCheckpoints() {
	round := &h.checkpoints
	if !round.isActive && (h.now >= round.startAt || h.counters.logBytes >= round.startLogBytes) {
		h.startCheckpointRound()
	}
	h.sumUnwrittenBytes()
	if slices.ContainsFunc(h.groups, func(group *group) bool { return group.data.checkpointJob != nil }) || h.beginDueCheckpoint() {
		return
	}
	if round.isActive && !round.isFlushing {
		h.flushCheckpoints()
	}
	h.beginLargestCheckpoint()
}

// getCheckpointStepCount returns how many encoding steps one turn takes. It
// grows with the log written since the round began, because a saturated node
// has few turns, and its rounds would otherwise fall further and further behind.
func (h *Host) getCheckpointStepCount() int {
	const maxStepCount = 8
	if h.unwrittenBytes >= h.config.Tuning.CheckpointStateBytes {
		return maxStepCount
	}
	if !h.checkpoints.isActive {
		return 1
	}
	writtenBytes := int(h.counters.logBytes - h.checkpoints.startedLogBytes)
	_, roundLogBytes := h.getRoundLimits()
	return min(1+maxStepCount*writtenBytes/roundLogBytes, maxStepCount)
}

// beginDueCheckpoint reports whether it began one. It skips a shard that waits
// for a capture, whose apply a checkpoint in progress would hold up, but only for
// captureTimeout: overlapping captures would otherwise let the log fill the disk.
// It skips none that a peer awaits, because the shard may need that peer to reach the cut.
func (h *Host) beginDueCheckpoint() bool {
	for _, group := range h.groups {
		if !group.checkpointer.isDue || !group.data.canCheckpoint() {
			continue
		}
		isAwaited := group.checkpointer.isAwaited
		group.checkpointer.isDue, group.checkpointer.isAwaited = false, false
		if !isAwaited && len(group.checkpointer.captures) > 0 && h.now-group.checkpointer.allowedAt < captureTimeout {
			continue
		}
		if group.checkpointer.allowedAt = h.now; group.data.Applied != group.data.checkpoint.Applied {
			group.checkpointer.beginCheckpoint(nil)
			return true
		}
	}
	return false
}

// ensureCheckpoint reports whether the store has the entry at index, and otherwise brings the next checkpoint forward.
func (c *checkpointer) ensureCheckpoint(index uint64) bool {
	g := c.group
	if g.data.checkpoint.Applied.Index < index && g.data.Applied.Index >= index {
		c.requestForPeer()
	}
	return g.data.checkpoint.Applied.Index >= index
}

// requestForPeer brings the next checkpoint forward, unless one is in progress.
func (c *checkpointer) requestForPeer() {
	if c.group.data.checkpointJob == nil {
		c.isDue, c.isAwaited = true, true
	}
}

// beginCheckpoint takes the state at the start of the machine's next turn.
func (c *checkpointer) beginCheckpoint(captures []*capture) {
	data := c.group.data
	data.checkpointJob = &checkpointJob{captures: captures}
	data.queue.Submit(executor.Task{Work: data.machine.BeginCheckpoint, Done: func() {
		data.checkpointJob.metadata = data.Metadata
		data.checkpointJob.unwrittenBytes, data.unwrittenBytes = data.unwrittenBytes, 0
		c.continueCheckpoint()
	}})
}

func (c *checkpointer) continueCheckpoint() {
	data, stepCount := c.group.data, c.group.host.getCheckpointStepCount()
	var batch *kv.Batch
	var rowChecksum uint64
	data.checkpointJob.stepCount += stepCount
	data.queue.Submit(executor.Task{
		Cost: time.Duration(stepCount) * checkpointStepCost,
		Work: func() {
			for ; stepCount > 0 && batch == nil; stepCount-- {
				batch = data.machine.ContinueCheckpoint()
			}
			rowChecksum = data.machine.GetRowChecksum()
		},
		Done: func() {
			if batch == nil {
				c.continueCheckpoint()
			} else {
				data.checkpointJob.rowChecksum = rowChecksum
				c.writeCheckpoint(batch)
			}
		},
	})
}

func (c *checkpointer) writeCheckpoint(batch *kv.Batch) {
	g := c.group
	host, data, job := g.host, g.data, g.data.checkpointJob
	job.isWriting, job.archive = true, c.updateArchive(job.metadata.Applied.Index)
	host.counters.checkpointBytes += uint64(batch.SizeBytes())
	host.postponeCheckpointRound(batch.SizeBytes())
	missing := g.repair.SubtractDeletions(batch)
	job.storesChecksums = host.protocol.storesChecksums
	host.runTask(executor.QueueStore, func() error { return job.write(host, data.reader.Prefix, batch, missing) }, func() {
		data.checkpointJob, data.checkpoint = nil, job.metadata
		host.checkpoints.hasUnflushedWrites = true
		if data.machine != nil {
			data.queue.Submit(executor.Task{Work: data.machine.FinishCheckpoint})
		}
		for _, capture := range job.captures {
			capture.done(capture.snapshot, job.metadata.Applied.Index, nil)
		}
	})
}

// updateArchive returns the change to store with the checkpoint at checkpointIndex: the entries that a lagging replica lacks.
func (c *checkpointer) updateArchive(checkpointIndex uint64) catchup.ArchiveUpdate {
	g := c.group
	var added catchup.Page
	if previousIndex := max(g.log.replicatedIndex, g.data.archive.LastIndex, g.log.getFirstIndex()-1); g.isLagArchived() && previousIndex < checkpointIndex {
		entries, err := g.log.Entries(previousIndex+1, checkpointIndex+1, math.MaxUint64)
		mustSucceed(err)
		added = catchup.Page{Previous: position{Term: g.log.getTerm(previousIndex), Index: previousIndex}, Entries: slices.Clone(entries)}
	}
	limitBytes := g.host.config.Tuning.ArchivedLogBytes / len(g.host.groups)
	update := g.data.archive.Update(added, g.log.replicatedIndex, limitBytes)
	if update.HasOverflowed {
		g.logger.Warn("the log archive is full, so the lagging replica will need a snapshot", "limit_bytes", limitBytes)
	}
	return update
}

// write runs off the event loop.
func (j *checkpointJob) write(host *Host, prefix []byte, batch, missing *kv.Batch) error {
	batches := []*kv.Batch{batch, missing, j.metadata.ToBatch(), j.archive.ToBatch(host.config.Tuning.ArchivePageBytes)}
	if j.storesChecksums {
		shard, _ := replicastore.ParsePrefix(prefix)
		checksums, err := replicastore.ChecksumUpdate{
			Layout: host.config.History, Shard: shard, Stored: &replicastore.Reader{Source: host.config.Store, Prefix: prefix},
			Changes: batch, RowChecksum: j.rowChecksum, Applied: j.metadata.Applied, ReadLimitBytes: max(minChecksumReadBytes, batch.SizeBytes()),
		}.ToBatch()
		if err != nil {
			return fmt.Errorf("checksums of shard=%s: %w", shard, err)
		}
		batches = append(batches, checksums)
	}
	if err := host.config.Store.Write(prefix, batches...); err != nil {
		return err
	}
	for _, capture := range j.captures {
		capture.snapshot = replicastore.NewSnapshot(host.config.Store, prefix)
	}
	return nil
}

func (h *Host) flushCheckpoints() {
	round := &h.checkpoints
	isSmall := int(h.counters.checkpointBytes-round.flushedBytes) < h.config.Tuning.CheckpointLogBytes/minFlushSizeDivisor
	if !round.hasUnflushedWrites || isSmall && round.nextGroupIndex != 0 {
		h.finishCheckpointRound()
		return
	}
	round.isFlushing, round.hasUnflushedWrites, round.flushedBytes = true, false, h.counters.checkpointBytes
	writtenIndexes := map[*replicaData]uint64{}
	for _, group := range h.groups {
		writtenIndexes[group.data] = group.data.checkpoint.Applied.Index
	}
	h.runTask(executor.QueueBulk, h.config.Store.Flush, func() {
		for _, group := range h.groups {
			if index := writtenIndexes[group.data]; index > group.data.durableIndex {
				group.data.previousDurableIndex, group.data.durableIndex = group.data.durableIndex, index
				group.log.truncate()
			}
		}
		h.finishCheckpointRound()
	})
}

func (h *Host) finishCheckpointRound() {
	h.checkpoints.isActive, h.checkpoints.isFlushing = false, false
	h.recycleLog()
}
