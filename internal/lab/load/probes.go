package load

import (
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/measure"
)

const (
	hotShardProbePlayerCount = 256
	failoverProbePlayerCount = 4
	deliveryPollInterval     = 5 * time.Millisecond
	// deliveryPollLead starts the polls this long before one round trip has passed.
	deliveryPollLead = 20 * time.Millisecond
)

func (p *plan) planProbes() {
	settings := p.scenario.Probes
	for index, shard := range p.hotShards {
		// Hot keys on one shard share a probe.
		if slices.Index(p.hotShards, shard) == index {
			p.addShardProbe(shard, hotShardProbePlayerCount, settings.HotShardWritesPerSecond, classHotShardProbe, index)
		}
	}
	if p.hasNodeFaults {
		for _, shard := range p.layout.ListShards() {
			p.addShardProbe(shard, failoverProbePlayerCount, settings.FailoverWritesPerSecond, classBystander, 0)
		}
	}
	for _, source := range p.regions {
		var destinations []topology.RegionID
		for _, destination := range p.regions {
			if source != destination {
				destinations = append(destinations, destination.id)
				p.addDeliveryProbe(source, destination)
			}
		}
		if len(destinations) > 0 {
			p.addSearchProbe(source.id, destinations)
			p.addLeaderboardProbe(source.id, destinations)
		}
	}
}

func newProbeGrant() *sunreachv1.WriteRequest { return newMint("probe", newAmounts(currency, 1)) }

// addShardProbe adds writes by players of shard that no other traffic touches.
func (p *plan) addShardProbe(shard topology.ShardID, playerCount int, rate float64, probeClass class, hotKeyIndex int) {
	players := p.addShardPlayers(shard, playerCount, newCreatePlayer)
	p.addLoad(shard.Region(), p.getRunSchedule(rate), func(w *worker, index int, scheduled time.Duration) {
		w.sendWrite(&request{
			operation: "probe", class: probeClass, hotKeyIndex: hotKeyIndex, scheduled: scheduled,
			player: players[index%playerCount], write: newProbeGrant(),
		})
	}).findShard = func(*worker, int) topology.ShardID { return shard }
}

// addDeliveryProbe times transfers to accounts that are empty until their transfer arrives.
func (p *plan) addDeliveryProbe(source, destination *regionPlan) {
	arrivals := newConstantSchedule(0, p.scenario.Duration.Duration, p.scenario.Probes.DeliveriesPerSecond)
	// Other traffic could freeze a sender of the population, whose transfer would then never arrive.
	senders := p.addAccountRange(source.id, arrivals.getCount(), newProbeGrant)
	recipients := p.addAccountRange(destination.id, arrivals.getCount(), newCreatePlayer)
	p.addVisibilityProbe(visibilityProbe{
		source: source.id, destinations: []topology.RegionID{destination.id}, arrivals: arrivals,
		firstPollDelay: max(p.roundTrips[source.id][destination.id]-deliveryPollLead, 0),
		pollInterval:   deliveryPollInterval, backsOff: true,
		timeout: p.scenario.Client.Timeout.Duration,
		newWrite: func(_ *worker, index int) *request {
			return p.newProbeTransfer(senders.getPlayer(index), recipients.getPlayer(index))
		},
		newRead:   func(index int) *request { return p.newWalletPoll(recipients.getPlayer(index)) },
		isVisible: hasBalance,
		record: func(w *worker, index int, timing sample) {
			timing.route.OwnerShard = p.layout.GetShardMap().GetPlayerShard(senders.getPlayer(index))
			w.recordExcess(measure.DeliveryExcess, source.id, timing)
		},
	})
}

func (p *plan) newProbeTransfer(sender, recipient topology.PlayerID) *request {
	return &request{player: sender, write: newTransfer(p.layout.FormatPlayer(recipient), currency, 1)}
}

func (p *plan) newWalletPoll(player topology.PlayerID) *request {
	return &request{player: player, read: newGetWallet(p.layout.FormatPlayer(player))}
}

func hasBalance(_ int, response *sunreachv1.ReadResponse) bool {
	return slices.ContainsFunc(response.GetPlayer().GetAvailable(), func(amount *sunreachv1.Amount) bool {
		return amount.GetQuantity() > 0
	})
}
