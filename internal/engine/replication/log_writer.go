package replication

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

const (
	// maxLogWriteDelay is how long a write waits for the appends of the round's other leaders.
	maxLogWriteDelay = 2 * time.Millisecond
	// maxReadAcknowledgementDelay is the age of a log write at which heartbeat
	// responses stop waiting for the frame that follows the next write.
	maxReadAcknowledgementDelay = 5 * time.Millisecond
	// maxChargedWriteDelay is the part of a log write that counts as a delay of the paths that its responses
	// take. Only a leader receives those, so more would make it seem slow for its followers' disks.
	maxChargedWriteDelay = 50 * time.Millisecond
	// minLogBytesPerRewrittenByte bounds the share of the log that repeats stalled entries.
	minLogBytesPerRewrittenByte = 8
)

// logWriter commits the records of all groups together. Each cycle submits a
// batch, and one write takes all batches that are queued when it starts. So
// neither that write nor its responses wait for a cycle to end. Raft's limits on
// uncommitted and in-flight entries bound the size of a write.
type logWriter struct {
	filling *logBatch
	// filling is not submitted before delayedUntil, unless a peer waits for it.
	delayedUntil time.Duration
	rounds       roundAppends
	// submitted has the batches that the event loop has yet to see written.
	submitted deque.Deque[*logBatch]
	// lastWriteAt is when the event loop saw the end of the latest write.
	lastWriteAt time.Duration
	// lastWriteDuration is that of the latest write, without its wait for the one before.
	lastWriteDuration time.Duration
	// isBehindQuorum is set once the current write has stalled while a quorum of other disks makes progress.
	isBehindQuorum bool
	// cycleTime is the steady clock as of the latest cycle, for the write.
	cycleTime atomic.Int64

	// queued has the submitted batches that no write has taken.
	queued      []*logBatch
	queuedMutex sync.Mutex
	// buffer belongs to the write in progress.
	buffer []byte

	// segment is that of the latest batch. The segments below recycledBelow
	// were recycled while recycledDuring was the latest.
	segment, recycledBelow, recycledDuring uint64
	isRecycling                            bool
}

// logBatch is one cycle's records. Once it is submitted, the write reads records
// and frames, and the event loop may change only responses.
type logBatch struct {
	records []pendingRecord
	// frames has the responses to peers as of submittedAt.
	frames                 []pendingFrame
	responses              []pendingResponse
	createdAt, submittedAt time.Duration
	// isWritten is set by the write, before it sends frames.
	isWritten atomic.Bool
}

type pendingFrame struct {
	to   topology.NodeID
	data []byte
}

type pendingRecord struct {
	logRecord
	group *group
	// onDurable may be nil.
	onDurable func()
	// isRewrite means that the entries are already durable in an earlier segment.
	isRewrite bool
}

// pendingResponse is a message that must wait until its batch is durable.
type pendingResponse struct {
	group   *group
	message *raftpb.Message
	// peer is nil for a message to the group itself.
	peer        *peer
	incarnation uint64
}

// logPin keeps a segment that holds entries up to lastIndex until a durable
// checkpoint covers them.
type logPin struct{ segment, lastIndex uint64 }

// logUsage is the part of the shared log that one replica depends on.
type logUsage struct {
	// stateSegment holds the latest durableState. It is zero before the first write.
	stateSegment uint64
	// commit is that of the latest durableState.
	commit uint64
	pins   []logPin
	// appendedAtBytes is counters.logBytes as of the latest record with entries.
	appendedAtBytes uint64
	// pendingBatch holds the latest record, until that is durable.
	pendingBatch *logBatch
	// mustReset makes the next record discard the earlier entries. pendingResetCount such records are not durable yet.
	mustReset         bool
	pendingResetCount int
}

func (u *logUsage) addRecord(record *logRecord, segment uint64) {
	u.stateSegment, u.commit = segment, record.commit
	if record.isReset {
		u.pins = nil
	}
	if len(record.entries) == 0 {
		return
	}
	firstIndex := record.entries[0].GetIndex()
	for index := range u.pins {
		u.pins[index].lastIndex = min(u.pins[index].lastIndex, firstIndex-1)
	}
	if len(u.pins) == 0 || u.pins[len(u.pins)-1].segment != segment {
		u.pins = append(u.pins, logPin{segment: segment})
	}
	u.pins[len(u.pins)-1].lastIndex = firstIndex + uint64(len(record.entries)) - 1
}

// writeRecord adds the group's durable state and entries to the next batch.
func (g *group) writeRecord(entries []*raftpb.Entry, onDurable func()) {
	writer := &g.host.logWriter
	if writer.filling == nil {
		writer.filling = &logBatch{createdAt: g.host.now}
	}
	record := logRecord{durableState: g.durableState, isReset: g.logUsage.mustReset, entries: entries}
	record.generation = g.data.generation
	if len(entries) > 0 {
		g.logUsage.appendedAtBytes = g.host.counters.logBytes
		writer.rounds.recordAppend(g.leader.GetNode(), g.host.now)
	}
	if g.logUsage.mustReset {
		g.logUsage.mustReset = false
		g.logUsage.pendingResetCount++
	}
	writer.filling.records = append(writer.filling.records, pendingRecord{logRecord: record, group: g, onDurable: onDurable})
	g.logUsage.pendingBatch = writer.filling
}

// respondWhenDurable delivers message after all of the group's records so far.
func (g *group) respondWhenDurable(message *raftpb.Message) {
	response := pendingResponse{group: g, message: message}
	if to := replicaID(message.GetTo()); to != g.replica {
		response.peer = g.host.getPeer(to.GetNode())
		response.incarnation = response.peer.incarnation
	}
	if g.logUsage.pendingBatch == nil {
		response.deliver()
		return
	}
	g.logUsage.pendingBatch.responses = append(g.logUsage.pendingBatch.responses, response)
}

func (r pendingResponse) deliver() {
	if r.peer == nil {
		r.group.step(r.message)
		return
	}
	if r.incarnation == r.peer.incarnation {
		r.peer.send(raftMessage{r.group.shard, r.message})
	}
}

func (r pendingResponse) isForPeer() bool { return r.peer != nil }

// DelayLogWrite says that the cell's other nodes propose at this moment too.
// The local entries, which a commit needs only after a round trip, then share
// a write with the first append that arrives, instead of delaying it.
func (h *Host) DelayLogWrite() {
	if h.logWriter.filling == nil {
		h.logWriter.delayedUntil = h.now + maxLogWriteDelay
	}
}

func (h *Host) submitLogBatch() {
	writer := &h.logWriter
	batch := writer.filling
	if batch == nil || h.now < writer.getSubmitTime(h.now) {
		return
	}
	writer.filling, writer.delayedUntil, batch.submittedAt = nil, 0, h.now
	h.encodePeerResponses(batch)
	writer.submitted.PushBack(batch)
	writer.queuedMutex.Lock()
	writer.queued = append(writer.queued, batch)
	needsWrite := len(writer.queued) == 1
	writer.queuedMutex.Unlock()
	if needsWrite {
		var write logWrite
		h.runTask(executor.QueueLog, func() (err error) {
			write, err = h.writeQueuedBatches()
			return err
		}, func() { h.finishLogWrite(write) })
	}
}

// encodePeerResponses moves the batch's responses to peers into its frames. A
// frame names the peer's current run, so a later run ignores it.
func (h *Host) encodePeerResponses(batch *logBatch) {
	isDiskSlow := h.getLogWriteAge() >= maxReadAcknowledgementDelay
	for _, to := range h.peers {
		hasResponse := false
		for _, response := range batch.responses {
			if response.peer != to || response.incarnation != to.incarnation {
				continue
			}
			if !hasResponse && (to.isFrameDue || isDiskSlow && len(to.outgoing) > 0) {
				h.sendOutgoing(to)
			}
			to.sendLater(raftMessage{response.group.shard, response.message})
			hasResponse = true
		}
		if hasResponse {
			h.encodeOutgoing(to, func(frame []byte) { batch.frames = append(batch.frames, pendingFrame{to.node, frame}) })
		}
	}
	batch.responses = slices.DeleteFunc(batch.responses, pendingResponse.isForPeer)
}

// logWrite describes a finished write.
type logWrite struct {
	batchCount, sizeBytes int
	segment               uint64
}

// writeQueuedBatches runs off the event loop.
func (h *Host) writeQueuedBatches() (logWrite, error) {
	writer := &h.logWriter
	writer.queuedMutex.Lock()
	batches := writer.queued
	writer.queued = nil
	writer.queuedMutex.Unlock()
	writer.buffer = writer.buffer[:0]
	for _, batch := range batches {
		for index := range batch.records {
			writer.buffer = batch.records[index].appendTo(writer.buffer)
		}
	}
	segment, err := h.config.Log.Append(writer.buffer)
	if err != nil {
		return logWrite{}, err
	}
	minWall := hlc.Timestamp(writer.cycleTime.Load()).Add(-maxChargedWriteDelay)
	for _, batch := range batches {
		batch.isWritten.Store(true)
		for _, frame := range batch.frames {
			raiseFrameWall(frame.data, minWall)
			h.config.Send(frame.to, false, frame.data)
		}
	}
	return logWrite{len(batches), len(writer.buffer), segment}, nil
}

func (h *Host) finishLogWrite(write logWrite) {
	writer := &h.logWriter
	writer.lastWriteDuration, writer.lastWriteAt, writer.isBehindQuorum = h.getLogWriteAge(), h.now, false
	h.comparison.SetWriteDelay(max(writer.lastWriteDuration-maxChargedWriteDelay, 0))
	h.counters.logWriteCount++
	h.counters.logBytes += uint64(write.sizeBytes)
	for range write.batchCount {
		h.finishLogBatch(writer.submitted.PopFront(), write.segment)
	}
	if write.segment != writer.segment {
		writer.segment = write.segment
		h.rewriteOldStates()
		h.recycleLog()
	}
}

func (h *Host) finishLogBatch(batch *logBatch, segment uint64) {
	for index := range batch.records {
		record := &batch.records[index]
		group := record.group
		group.logUsage.addRecord(&record.logRecord, segment)
		if record.isReset {
			group.logUsage.pendingResetCount--
		}
		if record.onDurable != nil {
			record.onDurable()
		}
		if group.logUsage.pendingBatch == batch {
			group.logUsage.pendingBatch = nil
			group.election.postponeCampaignAfterVote()
		}
	}
	for _, response := range batch.responses {
		response.deliver()
	}
}

// rewriteOldStates keeps idle and stalled groups from pinning old segments.
func (h *Host) rewriteOldStates() {
	for _, group := range h.groups {
		if group.isEmpty() || group.logUsage.pendingBatch != nil {
			continue
		}
		if entries := group.listStalledEntries(); len(entries) > 0 || group.logUsage.stateSegment < h.logWriter.segment {
			group.writeRecord(entries, nil)
			records := h.logWriter.filling.records
			records[len(records)-1].isRewrite = true
		}
	}
}

// listStalledEntries returns the entries after the checkpoint if no checkpoint will
// cover them soon, because the replica does not know them to be committed or has failed.
func (g *group) listStalledEntries() []*raftpb.Entry {
	pins := g.logUsage.pins
	lastIndex, err := g.log.LastIndex()
	mustSucceed(err)
	previousIndex, awaitsCheckpoint := g.data.durableIndex, g.commit > g.data.durableIndex
	if g.data.failure != nil {
		previousIndex, awaitsCheckpoint = g.getRecyclableIndex(), false
	}
	if len(pins) == 0 || pins[len(pins)-1].segment+1 >= g.host.logWriter.segment || awaitsCheckpoint || lastIndex <= previousIndex {
		return nil
	}
	entries, err := g.log.Entries(previousIndex+1, lastIndex+1, math.MaxUint64)
	mustSucceed(err)
	if g.host.counters.logBytes-g.logUsage.appendedAtBytes < uint64(minLogBytesPerRewrittenByte*replicastore.SumDataBytes(entries)) {
		return nil
	}
	return slices.Clone(entries)
}

// getFirstNeededSegment returns the oldest segment that a restart would need
// for this group, or zero for none.
func (g *group) getFirstNeededSegment() uint64 {
	usage := &g.logUsage
	// Until a reset is durable, a restart would use the previous generation,
	// which durableIndex does not describe.
	if g.logUsage.pendingResetCount == 0 {
		recyclableIndex := g.getRecyclableIndex()
		usage.pins = slices.DeleteFunc(usage.pins, func(pin logPin) bool { return pin.lastIndex <= recyclableIndex })
	}
	if len(usage.pins) > 0 {
		return usage.pins[0].segment
	}
	if g.isEmpty() {
		return 0
	}
	return usage.stateSegment
}

func (h *Host) recycleLog() {
	writer := &h.logWriter
	firstNeeded := writer.segment
	for _, group := range h.groups {
		if segment := group.getFirstNeededSegment(); segment != 0 {
			firstNeeded = min(firstNeeded, segment)
		}
	}
	if writer.isRecycling || firstNeeded <= writer.recycledBelow && writer.segment == writer.recycledDuring {
		return
	}
	writer.isRecycling, writer.recycledBelow, writer.recycledDuring = true, firstNeeded, writer.segment
	h.runTask(executor.QueueBulk, func() error { return h.config.Log.Recycle(firstNeeded) }, func() {
		writer.isRecycling = false
		h.recycleLog()
	})
}

// getLogWriteAge returns how long the current log write has taken so far.
func (h *Host) getLogWriteAge() time.Duration {
	writer := &h.logWriter
	if writer.submitted.Len() == 0 {
		return 0
	}
	return h.now - max((*writer.submitted.At(0)).submittedAt, writer.lastWriteAt)
}
