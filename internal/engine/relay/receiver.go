package relay

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/admission"
)

const (
	// maxLiveMessageCount bounds each live lane's messages in one entry.
	maxLiveMessageCount = 4096
	// Every node applies all shards of its cell, so the shards that drain a backlog
	// share one budget per commit round. A shard's backlog gets what live work leaves
	// of its part of targetRoundCost, and at least its part of minRoundBacklogCount.
	targetRoundCost      = 3840
	minRoundBacklogCount = 1536
	// maxEntryBacklogCount bounds the time to apply one entry on its leader's event loop.
	maxEntryBacklogCount = 1536
	// minCongestedMessageCount is the least that an acknowledgement which reports
	// congestion covers. Such a report is urgent, and a quieter channel has no hot key.
	minCongestedMessageCount = 4
)

type inboundChannel struct {
	channelKey
	// queued follows the last message that is applied, proposed or queued.
	queued outbox.Position
	// reportedSequence is the high-water mark in the last acknowledgement.
	reportedSequence uint64
	// The latest segment's fields, and the node that it arrived from.
	origin, previousHop topology.NodeID
	generation          uint64
	// timestamp is the greatest of the channel's segments.
	timestamp hlc.Timestamp
	// catalogRevision is the greatest of the channel's queued segments.
	catalogRevision uint64
	// needsReply asks for an acknowledgement even if the mark has not advanced.
	needsReply, hasGap bool
	isUnreported       bool
}

// queuedBatch is a batch and the position that it starts at.
type queuedBatch struct {
	outbox.Batch
	start           outbox.Position
	catalogRevision uint64
}

// split returns the first maxCount messages and the remaining ones.
func (q queuedBatch) split(maxCount int) (outbox.Batch, queuedBatch) {
	head, tail := q.Split(maxCount)
	return head, queuedBatch{tail, q.start.Extend(head), q.catalogRevision}
}

// Receiver queues incoming messages, in channel order, for one shard's log.
type Receiver struct {
	destination topology.ShardID
	inbox       *outbox.Inbox
	channels    map[channelKey]*inboundChannel
	// The senders' windows bound the queues.
	queues [outbox.LaneCount]deque.Deque[queuedBatch]
	// waiting has, in order of arrival, the batches that need a later catalog than catalogRevision, or are paused.
	waiting         []queuedBatch
	catalogRevision uint64
	// While isPaused, the transfers of all sources but unpausedSources wait, except in the transfer lane of moveSources.
	isPaused, lacksDiskSpace     bool
	unpausedSources, moveSources []topology.ShardID
	// moveSizeBytes have passed as those of moveSources during this pause.
	moveSizeBytes int
	unreported    []*inboundChannel
	congestion    admission.Congestion
}

// NewReceiver returns a Receiver that continues from inbox's high-water marks.
func NewReceiver(destination topology.ShardID, inbox *outbox.Inbox) *Receiver {
	return &Receiver{destination: destination, inbox: inbox, channels: map[channelKey]*inboundChannel{}}
}

// Receive queues the messages of segment that continue their channel.
func (r *Receiver) Receive(segment Segment, previousHop topology.NodeID) {
	key := channelKey{segment.Source, segment.Lane}
	channel := r.channels[key]
	if channel == nil {
		channel = &inboundChannel{channelKey: key, queued: r.inbox.GetPosition(key.remote, key.lane)}
		r.channels[key] = channel
	}
	channel.origin, channel.previousHop, channel.generation = segment.Origin, previousHop, segment.Generation
	channel.timestamp = max(channel.timestamp, segment.Timestamp)
	addOnce(&r.unreported, channel, &channel.isUnreported)
	channel.hasGap = segment.FirstSequence > channel.queued.Sequence+1
	if channel.hasGap || segment.GetLastSequence() <= channel.queued.Sequence {
		channel.needsReply = true
		return
	}
	batch := queuedBatch{segment.Batch, segment.getStart(), max(segment.CatalogRevision, channel.catalogRevision)}
	if duplicateCount := int(channel.queued.Sequence - batch.start.Sequence); duplicateCount > 0 {
		_, batch = batch.split(duplicateCount)
	}
	if batch.start != channel.queued {
		// The source has lost entries and reused their sequence numbers. The reply shows it that.
		channel.needsReply = true
		return
	}
	channel.queued, channel.catalogRevision = batch.start.Extend(batch.Batch), batch.catalogRevision
	r.queueBatch(batch)
}

func (r *Receiver) queueBatch(batch queuedBatch) {
	if batch.catalogRevision > r.catalogRevision || !r.admitBatch(&batch.Batch) {
		r.waiting = append(r.waiting, batch)
	} else {
		r.queues[batch.Lane].PushBack(batch)
	}
}

// maxMoveSizeBytes bounds what moves release during one pause. A lane is ordered, so a whole backlog can precede an
// inventory, and the leader does not know how much of its followers' reserve is left.
const maxMoveSizeBytes = 1 << 20

// admitBatch reports whether batch may pass a pause.
func (r *Receiver) admitBatch(batch *outbox.Batch) bool {
	if !r.isPaused || batch.Lane == outbox.LaneMarket || slices.Contains(r.unpausedSources, batch.Source) {
		return true
	} else if batch.Lane != outbox.LaneTransfer || !slices.Contains(r.moveSources, batch.Source) || r.moveSizeBytes >= maxMoveSizeBytes {
		return false
	}
	r.moveSizeBytes += len(batch.Data)
	return true
}

// SetCatalogRevision releases the messages that wait for the shard to have revision.
func (r *Receiver) SetCatalogRevision(revision uint64) {
	if revision > r.catalogRevision {
		r.catalogRevision = revision
		r.requeueWaitingBatches()
	}
}

// PauseTransfers holds back the arriving messages outside the market lane, except those of unpausedSources and the transfer
// lane of moveSources. They stay unacknowledged, so their senders keep them, and stop at their windows.
func (r *Receiver) PauseTransfers(unpausedSources, moveSources []topology.ShardID) {
	if !r.isPaused || !slices.Equal(moveSources, r.moveSources) {
		r.isPaused, r.unpausedSources, r.moveSources = true, unpausedSources, moveSources
		r.requeueWaitingBatches()
	}
}

// ResumeTransfers undoes any PauseTransfers.
func (r *Receiver) ResumeTransfers() {
	if r.isPaused {
		r.isPaused, r.moveSizeBytes = false, 0
		r.requeueWaitingBatches()
	}
}

func (r *Receiver) requeueWaitingBatches() {
	waiting := r.waiting
	r.waiting = nil
	for _, batch := range waiting {
		r.queueBatch(batch)
	}
}

// HasMessages reports whether Dequeue would return anything.
func (r *Receiver) HasMessages() bool {
	for lane := range r.queues {
		if r.queues[lane].Len() > 0 {
			return true
		}
	}
	return false
}

// Dequeue passes one entry's messages to add. commandCount is the number of
// client commands in that entry, and drainingShardCount the number of the cell's
// shards that share the backlog's budget, this one included. If the entry is not
// appended to the log, the Receiver must be replaced.
func (r *Receiver) Dequeue(commandCount, drainingShardCount int, add func(outbox.Batch)) {
	liveCost := commandCount
	liveCost += r.dequeueLane(outbox.LaneMarket, maxLiveMessageCount, add)
	liveCost += r.dequeueLane(outbox.LaneTransfer, maxLiveMessageCount, add)
	backlogCount := max(1, minRoundBacklogCount/drainingShardCount, targetRoundCost/drainingShardCount-liveCost)
	r.dequeueLane(outbox.LaneBacklog, min(backlogCount, maxEntryBacklogCount), add)
}

func (r *Receiver) dequeueLane(lane outbox.Lane, maxCount int, add func(outbox.Batch)) (count int) {
	const maxSizeBytes = 512 << 10
	queue := &r.queues[lane]
	for sizeBytes := 0; queue.Len() > 0 && count < maxCount && sizeBytes < maxSizeBytes; {
		var batch outbox.Batch
		if front := queue.At(0); front.Count > maxCount-count {
			batch, *front = front.split(maxCount - count)
		} else {
			batch = queue.PopFront().Batch
		}
		count += batch.Count
		sizeBytes += len(batch.Data)
		add(batch)
	}
	return count
}

// Drain removes the queued messages, for the shard's next leader. It is the Receiver's last use.
func (r *Receiver) Drain(visit func(segment Segment, previousHop topology.NodeID)) {
	r.SetCatalogRevision(math.MaxUint64)
	r.ResumeTransfers()
	for lane := range r.queues {
		for queue := &r.queues[lane]; queue.Len() > 0; {
			batch := queue.PopFront()
			channel := r.channels[channelKey{batch.Source, batch.Lane}]
			visit(Segment{batch.Batch, channel.origin, channel.generation, channel.timestamp, batch.start.Checksum, batch.catalogRevision}, channel.previousHop)
		}
	}
}

// SetCongestion sets what later acknowledgements say about the shard.
func (r *Receiver) SetCongestion(congestion admission.Congestion) { r.congestion = congestion }

// SetDiskSpaceShortage sets Acknowledgement.LacksDiskSpace. Every channel reports a change.
func (r *Receiver) SetDiskSpaceShortage(lacksDiskSpace bool) {
	if lacksDiskSpace == r.lacksDiskSpace {
		return
	}
	r.lacksDiskSpace = lacksDiskSpace
	for _, channel := range slices.SortedFunc(maps.Values(r.channels), func(first, second *inboundChannel) int {
		return cmp.Or(cmp.Compare(first.remote, second.remote), cmp.Compare(first.lane, second.lane))
	}) {
		channel.needsReply = true
		addOnce(&r.unreported, channel, &channel.isUnreported)
	}
}

// NeedsReport reports whether any channel may need an acknowledgement.
func (r *Receiver) NeedsReport() bool { return len(r.unreported) > 0 }

// Report sends an acknowledgement for each channel whose high-water mark has
// advanced or that needs a reply. timestamp is the shard's current one.
func (r *Receiver) Report(timestamp hlc.Timestamp, send func(nextHop topology.NodeID, acknowledgement Acknowledgement)) {
	r.unreported = slices.DeleteFunc(r.unreported, func(channel *inboundChannel) bool {
		applied := r.inbox.GetPosition(channel.remote, channel.lane)
		mark := applied.Sequence
		if mark > channel.reportedSequence || channel.needsReply {
			acknowledgement := Acknowledgement{
				Source: channel.remote, Destination: r.destination, Lane: channel.lane,
				Origin: channel.origin, Generation: channel.generation, Sequence: mark, Checksum: applied.Checksum, Timestamp: timestamp,
				LacksDiskSpace: r.lacksDiskSpace,
			}
			if mark >= channel.reportedSequence+minCongestedMessageCount {
				acknowledgement.Congestion = r.congestion
			}
			if channel.hasGap {
				acknowledgement.ResumeSequence = channel.queued.Sequence + 1
			}
			channel.reportedSequence, channel.needsReply, channel.hasGap = mark, false, false
			send(channel.previousHop, acknowledgement)
		}
		channel.isUnreported = mark < channel.queued.Sequence
		return !channel.isUnreported
	})
}
