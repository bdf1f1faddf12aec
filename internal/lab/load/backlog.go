package load

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/measure"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

const (
	// sentinelDelay lets the last of a backlog's transfers commit before the sentinels.
	sentinelDelay = 200 * time.Millisecond
	// maxSentinelCount limits the pairs of shards that are watched in a large world.
	maxSentinelCount     = 1024
	sentinelPollInterval = 25 * time.Millisecond
)

func (p *plan) planBacklog(index int, backlog scenario.Backlog) {
	source, destination := p.findRegion(backlog.Source), p.findRegion(backlog.Destination)
	recipientCount, seed := destination.playerCount, p.seeds.Uint64()
	if backlog.RecipientCount > 0 {
		recipientCount = min(backlog.RecipientCount, recipientCount)
	}
	arrivals := newCountedSchedule(backlog.At.Duration, backlog.Duration.Duration, backlog.TransferCount)
	p.addLoad(source.id, arrivals, func(w *worker, _ int, scheduled time.Duration) {
		recipient := destination.getPlayer(w.random.IntN(recipientCount), seed)
		w.sendWrite(&request{
			operation: "backlog_transfer", class: classLoad, scheduled: scheduled, player: source.drawAnyPlayer(w.random),
			write: newTransfer(w.layout.FormatPlayer(recipient), currency, w.drawGoldAmount()),
		})
	})
	p.planSentinels(index, source.id, destination.id, backlog.At.Duration+backlog.Duration.Duration+sentinelDelay)
}

// planSentinels ends the backlog of each pair of shards with a transfer to an
// empty account. A channel delivers in order, so the backlog is spendable once
// all of those are, and the drain's time needs no figure from the product.
func (p *plan) planSentinels(backlogIndex int, source, destination topology.RegionID, at time.Duration) {
	sourceCount, destinationCount := p.layout[source].ShardCount, p.layout[destination].ShardCount
	var senders, recipients []topology.PlayerID
	for pair := range min(sourceCount*destinationCount, maxSentinelCount) {
		// This order reaches every shard of both regions before it repeats one pair.
		sourceIndex := pair % sourceCount
		destinationIndex := (sourceIndex + pair/sourceCount) % destinationCount
		senders = append(senders, p.addShardPlayers(topology.NewShardID(source, sourceIndex), 1, newProbeGrant)...)
		recipients = append(recipients, p.addShardPlayers(topology.NewShardID(destination, destinationIndex), 1, newCreatePlayer)...)
	}
	p.addVisibilityProbe(visibilityProbe{
		source: source, destinations: []topology.RegionID{destination},
		arrivals:     newCountedSchedule(at, time.Millisecond, len(senders)),
		pollInterval: sentinelPollInterval,
		timeout:      p.scenario.Duration.Duration - at + stallTimeout/2,
		newWrite: func(_ *worker, index int) *request {
			return p.newProbeTransfer(senders[index], recipients[index])
		},
		newRead:   func(index int) *request { return p.newWalletPoll(recipients[index]) },
		isVisible: hasBalance,
		record: func(w *worker, _ int, timing sample) {
			if !timing.isAnswered {
				timing.completed = measure.Infinite
			}
			w.measurements.RecordDrainEnd(backlogIndex, timing.completed)
		},
	})
}
