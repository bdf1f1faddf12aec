package economytest

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// SetDelay sets the delay of every packet.
func (w *World) SetDelay(delay time.Duration) {
	w.GetDelay = func(_, _ topology.ShardID) time.Duration { return delay }
}

// DelayLinks delays by an hour what the shards of region source send to those of region destination.
func (w *World) DelayLinks(source, destination topology.RegionID) {
	w.GetDelay = func(from, to topology.ShardID) time.Duration {
		if from.Region() == source && to.Region() == destination {
			return time.Hour
		}
		return 0
	}
}

// EndDelays removes all delays, and advances the time until the packets of DelayLinks have arrived.
func (w *World) EndDelays() {
	w.SetDelay(0)
	w.AdvanceTime(time.Hour)
}

// ChannelID identifies one lane from one shard to another.
type ChannelID struct {
	source, destination topology.ShardID
	lane                outbox.Lane
}

// packet is a batch of messages or, if batch.Count is zero, an acknowledgement.
type packet struct {
	ChannelID
	arrivesAt    hlc.Timestamp
	batch        outbox.Batch
	acknowledged uint64
}

// IsLinkCut reports whether regions a and b are partitioned.
func (w *World) IsLinkCut(a, b topology.RegionID) bool {
	return a != b && (w.Isolated.Contains(a) || w.Isolated.Contains(b))
}

func (w *World) sendPacket(outgoing packet) {
	outgoing.arrivesAt = w.Now.Add(w.GetDelay(outgoing.source, outgoing.destination))
	w.Packets = append(w.Packets, outgoing)
}

// RunCycle sends new messages, delivers due packets, and commits one entry on
// each shard that has work. It reports whether any had.
func (w *World) RunCycle() (hasProgressed bool) {
	for _, shard := range w.Shards {
		queue := shard.Leader.State.Outbox()
		for channel := range queue.NonEmptyChannels() {
			id := ChannelID{shard.ID, channel.Destination, channel.Lane}
			for !channel.Lane.IsStaging() && !w.IsLinkCut(shard.ID.Region(), channel.Destination.Region()) && max(w.Sent[id], channel.Acknowledged) < channel.Last {
				batch := queue.Read(channel.Destination, channel.Lane, max(w.Sent[id], channel.Acknowledged)+1, 1<<20)
				w.Sent[id] = batch.GetLastSequence()
				w.sendPacket(packet{ChannelID: id, batch: batch})
				if shard.ID.Region() != channel.Destination.Region() {
					w.RemoteMessageCount += batch.Count
				}
			}
		}
	}
	inFlight := w.Packets
	w.Packets = nil
	var accepted []ChannelID
	for _, arriving := range inFlight {
		switch {
		case arriving.arrivesAt > w.Now:
			w.Packets = append(w.Packets, arriving)
		case w.IsLinkCut(arriving.source.Region(), arriving.destination.Region()):
		case arriving.batch.Count > 0:
			w.ByID[arriving.destination].Builder.AddMessages(arriving.batch)
			accepted = append(accepted, arriving.ChannelID)
		default:
			w.ByID[arriving.source].Builder.AddAcknowledgement(arriving.destination, arriving.lane, arriving.acknowledged)
		}
	}
	for _, shard := range w.Shards {
		if readEvidence := shard.Leader.State.PrepareReceiptLookup(); readEvidence != nil && !w.OmitsReceiptLookups {
			evidence, err := readEvidence(shard.Leader.Store)
			RequireNoError(w.T, err)
			shard.Builder.AddReceiptEvidence(evidence)
		}
		hasWork := shard.Builder.SizeBytes() > 0 || w.Isolated == 0 && shard.Leader.State.Outbox().HasReleasableMessages(0)
		if deadline := shard.Leader.State.GetNextDeadline(); hasWork || deadline != 0 && deadline <= w.GetCellTime(shard.ID) {
			w.CommitEntry(shard)
			hasProgressed = true
		}
	}
	for _, id := range accepted {
		if !w.DropsAcknowledgements {
			w.sendPacket(packet{ChannelID: id, acknowledged: w.ByID[id.destination].Leader.State.Inbox().GetHighWaterMark(id.source, id.lane)})
		}
	}
	return hasProgressed
}

// RunUntilIdle runs cycles without advancing the time.
func (w *World) RunUntilIdle() {
	for cycleCount := 0; w.RunCycle(); cycleCount++ {
		if cycleCount > 10_000 {
			w.T.Fatal("the shards never stop exchanging messages")
		}
	}
}

// IsolateRegion partitions region from the others. If isDetected, the shards' entries record it as unreachable.
func (w *World) IsolateRegion(region topology.RegionID, isDetected bool) {
	w.Isolated, w.isPartitionDetected = w.Isolated.With(region), isDetected
}

// RestoreLinks ends all faults and retransmits, without running a cycle.
func (w *World) RestoreLinks() {
	w.Isolated, w.DropsAcknowledgements = 0, false
	clear(w.Sent)
}

// HealNetwork is RestoreLinks followed by RunUntilIdle.
func (w *World) HealNetwork() {
	w.RestoreLinks()
	w.RunUntilIdle()
}
