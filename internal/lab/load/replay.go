package load

import (
	"strconv"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

// replayPlan is a game server's events before its crash, and the same events
// from its successor. Each has its own client, and they share only the events.
type replayPlan struct{ original, repeated *traffic }

func (p *plan) planReplay(replay scenario.Replay) {
	region, seed := p.findRegion(replay.Region), p.seeds.Uint64()
	events := newConstantSchedule(-p.scenario.Warmup.Duration, p.scenario.Warmup.Duration+replay.At.Duration, replay.EventsPerSecond)
	newEmitter := func(isReplayed bool) emitFunc {
		return func(w *worker, index int, scheduled time.Duration) {
			grant := newMint("loot", newAmounts(currency, 1+int64(index%maxGoldAmount)))
			eventTime := w.clock.GetTimestamp(events.getTime(float64(index))).Time()
			grant.IdempotencyKey = client.DeriveKey(eventTime, strconv.FormatUint(seed, 36)+"/"+strconv.Itoa(index))
			w.sendWrite(&request{
				operation: "event", class: classLoad, scheduled: scheduled, isReplayed: isReplayed, isRequired: isReplayed,
				player: region.getPlayer(index, seed), write: grant,
			})
		}
	}
	p.replays = append(p.replays, replayPlan{
		original: p.newTraffic(region.id, events, newEmitter(false)),
		repeated: p.newTraffic(region.id, newCountedSchedule(replay.At.Duration, replay.Duration.Duration, events.getCount()), newEmitter(true)),
	})
}
