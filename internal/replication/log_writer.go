package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/executor"
)

// logWriter commits the records of all groups together. One batch is written
// at a time while the next one fills. Raft's limits on uncommitted and
// in-flight entries bound the size of a batch.
type logWriter struct {
	filling, writing *logBatch
	writeStartedAt   time.Duration
	// buffer belongs to the write in progress.
	buffer []byte
	// segment is that of the latest batch. The segments below recycledBelow
	// were recycled while recycledDuring was the latest.
	segment, recycledBelow, recycledDuring uint64
	isRecycling                            bool
}

type logBatch struct {
	records   []pendingRecord
	responses []pendingResponse
}

type pendingRecord struct {
	logRecord
	group *group
	// replacedData can be deleted once the record is durable.
	replacedData *replicaData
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
	pins         []logPin
}

func (u *logUsage) addRecord(record *logRecord, segment uint64) {
	u.stateSegment = segment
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
func (g *group) writeRecord(entries []*raftpb.Entry, replacedData *replicaData) {
	writer := &g.host.logWriter
	if writer.filling == nil {
		writer.filling = &logBatch{}
	}
	record := logRecord{durableState: g.durableState, isReset: g.mustResetLog, entries: entries}
	record.generation = g.data.generation
	if g.mustResetLog {
		g.mustResetLog = false
		g.pendingResetCount++
	}
	writer.filling.records = append(writer.filling.records, pendingRecord{record, g, replacedData})
	g.pendingBatch = writer.filling
}

// respondWhenDurable delivers message after all of the group's records so far.
func (g *group) respondWhenDurable(message *raftpb.Message) {
	response := pendingResponse{group: g, message: message}
	if to := replicaID(message.GetTo()); to != g.replica {
		response.peer = g.host.getPeer(to.getNode())
		response.incarnation = response.peer.incarnation
		response.peer.pendingResponseCount++
	}
	if g.pendingBatch == nil {
		response.deliver()
		return
	}
	g.pendingBatch.responses = append(g.pendingBatch.responses, response)
}

func (r pendingResponse) deliver() {
	if r.peer == nil {
		r.group.step(r.message)
		return
	}
	r.peer.pendingResponseCount--
	if r.incarnation == r.peer.incarnation {
		r.peer.send(raftMessage{r.group.shard, r.message})
	}
}

func (h *Host) submitLogBatch() {
	writer := &h.logWriter
	if writer.filling == nil || writer.writing != nil {
		return
	}
	batch, records := writer.filling, writer.filling.records
	writer.filling, writer.writing, writer.writeStartedAt = nil, batch, h.now
	var segment uint64
	h.runTask(executor.QueueLog, func() (err error) {
		writer.buffer = writer.buffer[:0]
		for index := range records {
			writer.buffer = records[index].appendTo(writer.buffer)
		}
		segment, err = h.config.Log.Append(writer.buffer)
		return err
	}, func() { h.finishLogBatch(batch, segment) })
}

func (h *Host) finishLogBatch(batch *logBatch, segment uint64) {
	writer := &h.logWriter
	writer.writing = nil
	h.counters.logWriteCount++
	h.counters.logBytes += uint64(len(writer.buffer))
	for index := range batch.records {
		record := &batch.records[index]
		group := record.group
		group.logUsage.addRecord(&record.logRecord, segment)
		if record.isReset {
			group.pendingResetCount--
		}
		if record.replacedData != nil {
			h.deleteData(record.replacedData)
		}
		if group.pendingBatch == batch {
			group.pendingBatch = nil
		}
	}
	for _, response := range batch.responses {
		response.deliver()
	}
	if segment != writer.segment {
		writer.segment = segment
		h.rewriteOldStates()
		h.recycleLog()
	}
}

// rewriteOldStates keeps idle groups from pinning old segments.
func (h *Host) rewriteOldStates() {
	for _, group := range h.groups {
		if !group.isEmpty() && group.pendingBatch == nil && group.logUsage.stateSegment < h.logWriter.segment {
			group.writeRecord(nil, nil)
		}
	}
}

// getFirstNeededSegment returns the oldest segment that a restart would need
// for this group, or zero for none.
func (g *group) getFirstNeededSegment() uint64 {
	usage := &g.logUsage
	// Until a reset is durable, a restart would use the previous generation,
	// which durableIndex does not describe.
	if g.pendingResetCount == 0 {
		usage.pins = slices.DeleteFunc(usage.pins, func(pin logPin) bool { return pin.lastIndex <= g.data.durableIndex })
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
	if h.logWriter.writing == nil {
		return 0
	}
	return h.now - h.logWriter.writeStartedAt
}
