package sequencer

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/economy/settings"
	"github.com/sulvane/sunreach/internal/engine/relay"
)

// ReportInterval coalesces acknowledgements, which no client waits for.
const ReportInterval = 20 * time.Millisecond

// AcceptSegment queues the messages of segment for the next entries. It returns false if they must wait.
func (s *Sequencer) AcceptSegment(segment relay.Segment, previousHop topology.NodeID) (isTaken bool) {
	s.observeTimestamp(segment.Timestamp)
	switch {
	case s.summary.IsHalted:
	case s.isClosed:
		return false
	case !s.replica.Worker.IsIdle():
		s.replica.Worker.RunWhenIdle(func() {
			if !s.AcceptSegment(segment, previousHop) {
				s.router.ReturnSegment(segment, previousHop)
			}
		})
	case segment.Count > 0 && !s.replica.Check.MayExchangeMessages(segment.Source), s.hasUndecidableMessage(segment.Batch):
		return false
	default:
		s.receiver.Receive(segment, previousHop)
	}
	return true
}

// protectDiskReserve keeps other cells from filling the disk's reserve. Their transfers wait, and they refuse new requests themselves. The own
// cell takes no new writes, so its transfers end. The market lane continues, because players wait for its answers, and it brings
// the settings that free space. So does a channel with an arriving player, who cannot be read until the move has ended. The worker must be idle.
func (s *Sequencer) protectDiskReserve() {
	lacksDiskSpace := s.lacksDiskSpace() && s.node.Cell != nil
	s.receiver.SetDiskSpaceShortage(lacksDiskSpace && s.mayReportDiskSpace())
	switch {
	case !lacksDiskSpace:
		s.receiver.ResumeTransfers()
	case s.shared.Log.IsDiskCriticallyFull():
		s.receiver.PauseTransfers(s.node.Cell.Shards, nil)
	default:
		s.receiver.PauseTransfers(s.node.Cell.Shards, s.replica.Worker.GetState().ListMoveSources())
	}
}

// addMessages moves one entry's share of the queued messages to builder, and returns how many are outside the backlog lane.
func (s *Sequencer) addMessages(builder *economy.EntryBuilder, commandCount int) (liveCount int) {
	s.receiver.Dequeue(commandCount, s.shared.Workers.CountDrainingShards(s.replica.Worker, s.timestamp), func(batch outbox.Batch) {
		builder.AddMessages(batch)
		s.shared.Pacer.AddWork(batch.Count)
		s.shared.Pacer.stepCount += batch.Count
		if batch.Lane != outbox.LaneBacklog {
			liveCount += batch.Count
		}
	})
	return liveCount
}

// addStalledShards lets the entry refuse the requests that a stopped shard would leave pending, or a nearly full one would store. The worker must be idle.
func (s *Sequencer) addStalledShards(builder *economy.EntryBuilder) {
	if s.node.Now-s.watchedAt >= relay.WatchInterval {
		s.watchedAt = s.node.Now
		for _, shard := range s.listWatchedShards() {
			s.sender.WatchDestination(shard)
		}
	}
	s.sender.SetUnreachable(s.node.Unreachable)
	for _, shard := range s.sender.ListStalledDestinations() {
		builder.AddStalledShard(shard)
	}
	for _, shard := range s.sender.ListNearlyFullDestinations() {
		builder.AddNearlyFullShard(shard)
	}
}

// listWatchedShards includes the nearly full destinations, which get no request whose acknowledgement could show that they have space.
func (s *Sequencer) listWatchedShards() []topology.ShardID {
	shards := slices.Concat(s.replica.Worker.GetState().ListWatchedShards(), s.sender.ListNearlyFullDestinations())
	slices.Sort(shards)
	return slices.Compact(shards)
}

// AcceptAcknowledgement advances one of the outbox's channels.
func (s *Sequencer) AcceptAcknowledgement(acknowledgement relay.Acknowledgement) {
	if !s.replica.Worker.IsIdle() {
		s.replica.Worker.RunWhenIdle(func() { s.AcceptAcknowledgement(acknowledgement) })
		return
	}
	if s.isClosed {
		return
	}
	// The entry that trims the outbox must follow the one that applied the
	// messages, or a snapshot between them would lose the messages.
	s.observeTimestamp(acknowledgement.Timestamp)
	if !s.sender.Acknowledge(acknowledgement, s.node.Now) && acknowledgement.Lane <= outbox.LaneBacklog {
		applied := outbox.Position{Sequence: acknowledgement.Sequence, Checksum: acknowledgement.Checksum}
		s.replica.Check.AddSuspectPosition(outbox.ChannelPosition{Peer: acknowledgement.Destination, Lane: acknowledgement.Lane, Applied: applied})
	}
	s.hotKeys.recordCongestion(acknowledgement.Destination, acknowledgement.Congestion)
}

// Rewind retransmits everything unacknowledged to destination.
func (s *Sequencer) Rewind(destination topology.ShardID) {
	s.replica.Worker.RunWhenIdle(func() { s.sender.Rewind(destination) })
}

// RewindMatching retransmits everything unacknowledged on the channels that match.
func (s *Sequencer) RewindMatching(matches func(destination topology.ShardID, lane outbox.Lane) bool) {
	s.replica.Worker.RunWhenIdle(func() { s.sender.RewindMatching(matches) })
}

// ReleaseWithheldMessages retransmits the segments that the DivergenceCheck had forbidden and allows again.
func (s *Sequencer) ReleaseWithheldMessages() {
	s.withheldDestinations = slices.DeleteFunc(s.withheldDestinations, func(destination topology.ShardID) bool {
		isAllowed := s.replica.Check.MayExchangeMessages(destination)
		if isAllowed {
			s.Rewind(destination)
		}
		return isAllowed
	})
}

// SendProbes sends a probe on each channel that has stopped making progress.
func (s *Sequencer) SendProbes() { s.sender.Probe(s.node.Now) }

// NeedsReport reports whether any channel may need an acknowledgement.
func (s *Sequencer) NeedsReport() bool { return s.receiver.NeedsReport() }

// ScheduleReport makes the next SendMessages acknowledge the applied messages. It runs once per ReportInterval.
func (s *Sequencer) ScheduleReport() { s.isReportDue = true }

// SendMessages sends the due acknowledgements and the outbox's new messages. The worker must be idle.
func (s *Sequencer) SendMessages() {
	if s.isReportDue {
		s.isReportDue = false
		s.receiver.Report(s.summary.Timestamp, s.router.RouteAcknowledgement)
	}
	if !s.summary.IsHalted {
		s.sender.Transmit(s.node.Now, s.summary.Timestamp)
	}
}

// updateCatalogRevision keeps a shard from applying messages under an older catalog than their source had when it sent them.
func (s *Sequencer) updateCatalogRevision() {
	s.sender.SetCatalogRevision(s.summary.CatalogRevision)
	s.receiver.SetCatalogRevision(s.summary.CatalogRevision)
}

// network is the relay.Network of a Sequencer's sender.
type network struct {
	Router
	source *Sequencer
}

// SendSegment withholds the messages that the DivergenceCheck forbids.
func (n network) SendSegment(segment relay.Segment) {
	switch s := n.source; {
	case segment.Count == 0 || s.replica.Check.MayExchangeMessages(segment.Destination):
		n.Router.SendSegment(segment)
	case !slices.Contains(s.withheldDestinations, segment.Destination):
		s.withheldDestinations = append(s.withheldDestinations, segment.Destination)
	}
}

// SendsCatalogPatches implements relay.Network.
func (n network) SendsCatalogPatches(source, destination topology.ShardID, lane outbox.Lane) bool {
	return lane == outbox.LaneMarket && settings.SendsCatalogPatches(n.source.node.World.Regions, source, destination)
}
