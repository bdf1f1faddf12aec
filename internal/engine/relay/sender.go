package relay

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

const (
	minSegmentSizeBytes, maxSegmentSizeBytes = 512, 32 << 10
	// A channel's unapplied bytes are bounded by its window, so the receiver
	// grants credit by applying. At a 250 ms round trip a live window carries
	// about 100,000 messages/s. A backlog's channel has a backlogWindow.
	liveWindowSizeBytes = 1 << 20
	// probeInterval is how long a channel goes without progress before it
	// probes. A timeout never retransmits: on a slow link that adds to the delay.
	probeInterval = 300 * time.Millisecond
	// probeMargin is half the interval between calls of Probe. Without it, a call that is slightly early delays a probe by a whole interval.
	probeMargin = 50 * time.Millisecond
	// maxUnansweredProbeCount is the number of probes before another node is tried.
	maxUnansweredProbeCount = 3
	// stalledProbeCount is the number of unanswered probes from which a destination is stalled. Their 1.2 s exceed a failover.
	// Counting probes, not time, keeps a pause of this node out of it.
	stalledProbeCount = 5
	// WatchInterval is the time between calls of WatchDestination.
	WatchInterval = time.Second
)

// Network is a Sender's path to other shards.
type Network interface {
	// SendSegment sends segment towards the leader of its destination.
	SendSegment(segment Segment)
	// GetAcknowledgementDelay returns how long destination may hold back the
	// acknowledgement of messages. It answers a probe at once.
	GetAcknowledgementDelay(destination topology.ShardID) time.Duration
	GetPath(destination topology.ShardID) Path
	// ReportUnresponsive says that the presumed leader of destination does not answer.
	ReportUnresponsive(destination topology.ShardID)
	// SendsCatalogPatches reports whether the channel has the catalog updates among its messages, so that it must not wait for them.
	SendsCatalogPatches(source, destination topology.ShardID, lane outbox.Lane) bool
}

type sentSegment struct {
	lastSequence uint64
	sizeBytes    int
	sentAt       time.Duration
}

type outboundChannel struct {
	channelKey
	generation uint64
	// acknowledged may be ahead of the outbox, until it is logged.
	acknowledged outbox.Position
	// sent is the position before the next message to send.
	sent                 outbox.Position
	inFlight             deque.Deque[sentSegment]
	inFlightBytes        int
	backlog              backlogWindow
	probeAt              time.Duration
	unansweredProbeCount int
	// silentProbeCount is unansweredProbeCount without its resets for another route.
	silentProbeCount int
	// hasAnswered is set if an acknowledgement has arrived since the last WatchDestination, and awaitsAnswer if that call has found none.
	hasAnswered, awaitsAnswer bool
	// Whether the channel is in the Sender's list of that name.
	isReady, isActive, isUnlogged bool
}

// Sender transmits one shard's outbox, with a window per channel.
type Sender struct {
	source   topology.ShardID
	outbox   *outbox.Outbox
	network  Network
	channels map[channelKey]*outboundChannel
	// ready channels may have something to send, active ones have messages in
	// flight, and unlogged ones an acknowledgement that the log lacks.
	ready, active, unlogged []*outboundChannel
	catalogRevision         uint64
	stalled, nearlyFull     []topology.ShardID
	unreachable             topology.RegionSet
}

// NewSender returns a Sender that starts with all of the unacknowledged messages.
func NewSender(source topology.ShardID, messages *outbox.Outbox, network Network) *Sender {
	s := &Sender{source: source, outbox: messages, network: network, channels: map[channelKey]*outboundChannel{}}
	for channel := range messages.NonEmptyChannels() {
		if !channel.Lane.IsStaging() {
			s.markChanged(channel.Destination, channel.Lane)
		}
	}
	return s
}

// SetCatalogRevision gives the shard's revision to later segments, also to those that repeat older messages.
func (s *Sender) SetCatalogRevision(revision uint64) { s.catalogRevision = revision }

func (s *Sender) markChanged(destination topology.ShardID, lane outbox.Lane) {
	channel := s.getOrCreateChannel(destination, lane)
	addOnce(&s.ready, channel, &channel.isReady)
}

func (s *Sender) getOrCreateChannel(destination topology.ShardID, lane outbox.Lane) *outboundChannel {
	key := channelKey{destination, lane}
	channel := s.channels[key]
	if channel == nil {
		acknowledged := s.outbox.Seek(destination, lane, outbox.Position{}, 0)
		channel = &outboundChannel{channelKey: key, acknowledged: acknowledged, sent: acknowledged}
		s.channels[key] = channel
	}
	return channel
}

// WatchDestination probes destination until it answers, unless it has done so since the previous call.
func (s *Sender) WatchDestination(destination topology.ShardID) {
	channel := s.getOrCreateChannel(destination, outbox.LaneMarket)
	isNewWatch := !channel.hasAnswered && !channel.awaitsAnswer
	if channel.hasAnswered = false; isNewWatch {
		channel.awaitsAnswer, channel.probeAt = true, 0
		addOnce(&s.active, channel, &channel.isActive)
	}
}

// SetUnreachable names the regions whose silence says nothing about their shards.
func (s *Sender) SetUnreachable(regions topology.RegionSet) {
	s.unreachable = regions
	s.stalled = slices.DeleteFunc(s.stalled, func(shard topology.ShardID) bool { return regions.Contains(shard.Region()) })
}

// ListStalledDestinations returns the destinations that have stopped answering, in ascending order.
func (s *Sender) ListStalledDestinations() []topology.ShardID { return s.stalled }

// ListNearlyFullDestinations returns the destinations whose last acknowledgement had LacksDiskSpace, in ascending order.
func (s *Sender) ListNearlyFullDestinations() []topology.ShardID { return s.nearlyFull }

// Transmit sends what the windows allow. timestamp is the shard's current one.
func (s *Sender) Transmit(now time.Duration, timestamp hlc.Timestamp) {
	s.outbox.DrainChanged(s.markChanged)
	// A local receiver can acknowledge during SendSegment and so extend the list.
	for index := 0; index < len(s.ready); index++ {
		s.ready[index].isReady = false
		s.fillWindow(s.ready[index], now, timestamp)
	}
	s.ready = s.ready[:0]
}

func (s *Sender) fillWindow(channel *outboundChannel, now time.Duration, timestamp hlc.Timestamp) {
	_, last := s.outbox.GetRange(channel.remote, channel.lane)
	if channel.acknowledged.Sequence >= last {
		channel.backlog = backlogWindow{}
	}
	for channel.sent.Sequence < last {
		freeSizeBytes := s.getWindowSizeBytes(channel) - channel.inFlightBytes
		if freeSizeBytes <= 0 {
			return
		}
		// An entry of an earlier leader may have trimmed the outbox further.
		start := s.outbox.Seek(channel.remote, channel.lane, channel.sent, 0)
		batch := s.outbox.Read(channel.remote, channel.lane, start.Sequence+1, min(max(freeSizeBytes, minSegmentSizeBytes), maxSegmentSizeBytes))
		if channel.inFlight.Len() == 0 && !channel.awaitsAnswer {
			s.postponeProbe(channel, now)
		}
		channel.sent = start.Extend(batch)
		channel.inFlight.PushBack(sentSegment{batch.GetLastSequence(), len(batch.Data), now})
		channel.inFlightBytes += len(batch.Data)
		addOnce(&s.active, channel, &channel.isActive)
		segment := Segment{Batch: batch, Generation: channel.generation, Timestamp: timestamp, StartChecksum: start.Checksum}
		if s.catalogRevision != 0 && !s.network.SendsCatalogPatches(s.source, channel.remote, channel.lane) {
			segment.CatalogRevision = s.catalogRevision
		}
		s.network.SendSegment(segment)
	}
}

func (s *Sender) getWindowSizeBytes(channel *outboundChannel) int {
	drainDuration := maxDrainDuration
	switch {
	case channel.lane == outbox.LaneTransfer && s.hasBacklog(channel.remote):
		drainDuration = maxTransferDrainDuration
	case channel.lane != outbox.LaneBacklog:
		return liveWindowSizeBytes
	}
	return channel.backlog.getSizeBytes(s.outbox.GetSizeBytes(channel.remote, channel.lane), drainDuration, s.network.GetPath(channel.remote))
}

func (s *Sender) hasBacklog(destination topology.ShardID) bool {
	acknowledged, last := s.outbox.GetRange(destination, outbox.LaneBacklog)
	return acknowledged < last
}

func (s *Sender) postponeProbe(channel *outboundChannel, now time.Duration) {
	channel.probeAt = now + probeInterval + s.network.GetAcknowledgementDelay(channel.remote)
}

// Probe sends a probe on each channel that has stopped making progress.
func (s *Sender) Probe(now time.Duration) {
	s.active = slices.DeleteFunc(s.active, func(channel *outboundChannel) bool {
		channel.isActive = channel.acknowledged.Sequence < channel.sent.Sequence || channel.awaitsAnswer
		return !channel.isActive
	})
	for _, channel := range s.active {
		if now+probeMargin < channel.probeAt {
			continue
		}
		channel.probeAt = now + probeInterval
		// Another lane's probes may wait behind a backlog.
		if channel.silentProbeCount++; s.unreachable.Contains(channel.remote.Region()) {
			channel.silentProbeCount = 0
		} else if channel.silentProbeCount >= stalledProbeCount && channel.lane == outbox.LaneMarket {
			s.stalled = setMembership(s.stalled, channel.remote, true)
		}
		if channel.unansweredProbeCount++; channel.unansweredProbeCount > maxUnansweredProbeCount {
			channel.unansweredProbeCount = 1
			s.network.ReportUnresponsive(channel.remote)
		}
		probe := outbox.Batch{Source: s.source, Destination: channel.remote, Lane: channel.lane, FirstSequence: channel.sent.Sequence + 1}
		s.network.SendSegment(Segment{Batch: probe, Generation: channel.generation, StartChecksum: channel.sent.Checksum})
	}
}

// Acknowledge opens a channel's window, and rewinds it if there is a gap. It ignores an
// acknowledgement of messages that the outbox lacks, and returns false.
func (s *Sender) Acknowledge(acknowledgement Acknowledgement, now time.Duration) (isKnown bool) {
	channel := s.channels[channelKey{acknowledgement.Destination, acknowledgement.Lane}]
	if channel == nil {
		return true
	}
	s.stalled = setMembership(s.stalled, channel.remote, false)
	s.nearlyFull = setMembership(s.nearlyFull, channel.remote, acknowledgement.LacksDiskSpace)
	// The answer to a watch does not excuse the destination from the next one.
	channel.unansweredProbeCount, channel.silentProbeCount, channel.hasAnswered, channel.awaitsAnswer = 0, 0, !channel.awaitsAnswer, false
	applied := outbox.Position{Sequence: acknowledgement.Sequence, Checksum: acknowledgement.Checksum}
	if applied != channel.sent && applied.IsAheadOf(s.outbox.Seek(channel.remote, channel.lane, channel.acknowledged, applied.Sequence)) {
		return false
	}
	if applied.Sequence > channel.acknowledged.Sequence {
		if channel.acknowledged = applied; applied.Sequence > channel.sent.Sequence {
			channel.sent = applied
		}
		s.postponeProbe(channel, now)
		for channel.inFlight.Len() > 0 && channel.inFlight.At(0).lastSequence <= applied.Sequence {
			delivered := channel.inFlight.PopFront()
			if channel.inFlightBytes -= delivered.sizeBytes; channel.backlog.isInUse() {
				channel.backlog.observeDelivery(delivered.sentAt, now, s.network.GetAcknowledgementDelay(channel.remote), s.network.GetPath(channel.remote))
			}
		}
		addOnce(&s.unlogged, channel, &channel.isUnlogged)
		addOnce(&s.ready, channel, &channel.isReady)
	}
	// Every segment behind a gap reports it; only the first report rewinds.
	if acknowledgement.ResumeSequence != 0 && acknowledgement.Generation == channel.generation {
		s.rewindChannel(channel, acknowledgement.ResumeSequence)
	}
	return true
}

// Rewind retransmits everything unacknowledged to destination, which has a new leader.
func (s *Sender) Rewind(destination topology.ShardID) {
	for lane := range outbox.LaneCount {
		if channel := s.channels[channelKey{destination, lane}]; channel != nil {
			s.rewindChannel(channel, 0)
		}
	}
}

// RewindMatching retransmits everything unacknowledged on the channels that match.
func (s *Sender) RewindMatching(matches func(destination topology.ShardID, lane outbox.Lane) bool) {
	for _, channel := range s.active {
		if matches(channel.remote, channel.lane) {
			s.rewindChannel(channel, 0)
		}
	}
}

func (s *Sender) rewindChannel(channel *outboundChannel, resumeSequence uint64) {
	channel.generation, channel.unansweredProbeCount = channel.generation+1, 0
	channel.sent = s.outbox.Seek(channel.remote, channel.lane, channel.acknowledged, min(max(resumeSequence, 1)-1, channel.sent.Sequence))
	channel.inFlight, channel.inFlightBytes = deque.Deque[sentSegment]{}, 0
	addOnce(&s.ready, channel, &channel.isReady)
}

// DrainAcknowledgements visits the acknowledgements that have advanced since
// the previous call. The caller logs them, which trims the outbox.
func (s *Sender) DrainAcknowledgements(visit func(destination topology.ShardID, lane outbox.Lane, sequence uint64)) {
	for _, channel := range s.unlogged {
		channel.isUnlogged = false
		visit(channel.remote, channel.lane, channel.acknowledged.Sequence)
	}
	s.unlogged = s.unlogged[:0]
}

// setMembership returns the ascending shards with or without shard.
func setMembership(shards []topology.ShardID, shard topology.ShardID, isMember bool) []topology.ShardID {
	switch index, isListed := slices.BinarySearch(shards, shard); {
	case isMember && !isListed:
		return slices.Insert(shards, index, shard)
	case isListed && !isMember:
		return slices.Delete(shards, index, index+1)
	}
	return shards
}

// addOnce appends element to list unless isMember says that it is there.
func addOnce[T any](list *[]T, element T, isMember *bool) {
	if !*isMember {
		*isMember = true
		*list = append(*list, element)
	}
}
