package load

import (
	"math"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func (p *plan) planClosedLoop() {
	settings := p.scenario.ClosedLoop
	if settings.InFlightCount == 0 {
		return
	}
	for _, region := range p.regions {
		ranks := newZipf(region.activeRanks.count, settings.PlayerSkew)
		p.loadTraffics = append(p.loadTraffics, &traffic{
			region: region.id, count: math.MaxInt, inFlightCount: settings.InFlightCount,
			schedule: schedule{start: -p.scenario.Warmup.Duration}, end: p.scenario.Duration.Duration,
			emit: func(w *worker, _ int, scheduled time.Duration) {
				drawPlayer := func() topology.PlayerID { return region.getPlayer(ranks.draw(w.random), region.activeSeed) }
				sender := drawPlayer()
				w.sendWrite(&request{
					operation: "transfer", scheduled: scheduled, player: sender,
					write: newTransfer(w.layout.FormatPlayer(drawOtherPlayer(sender, drawPlayer)), currency, w.drawGoldAmount()),
				})
			},
		})
	}
}
