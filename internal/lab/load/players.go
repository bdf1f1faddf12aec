package load

import (
	"fmt"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// With sessions or a limit on each player's rate, every active player belongs to one worker,
// as it does to one game server. So no two workers or parts share the player's state.

// maxSkewedDrawCount is the number of players at their limit after which a draw is uniform.
const maxSkewedDrawCount, maxPlayerDrawCount = 16, 1024

// playerState is what a game server keeps for an online player.
type playerState struct {
	session client.Session
	// The earliest times of the player's next background requests, from the start of the warm-up.
	nextWriteTime, nextReadTime time.Duration
}

func (p *plan) hasPlayerState() bool {
	return p.scenario.Client.HasSessions || p.scenario.Background.MaxPlayerWritesPerSecond > 0
}

// addOnlineTraffic is the background of region if hasPlayerState.
func (p *plan) addOnlineTraffic(region *regionPlan, writes, reads schedule) {
	settings := &p.scenario.Background
	writeMix, readMix := weights(settings.Writes.ListWeights()), weights(settings.Reads.ListWeights())
	p.addLoad(region.id, writes, func(w *worker, _ int, scheduled time.Duration) {
		home := w.drawRegion(region, settings.RoamingShare)
		player := w.drawOwnPlayer(home, scheduled, w.reserveWrite)
		if w.drawChance(settings.UnfundedShare) {
			player = home.unfunded.getPlayer(w.random.IntN(home.unfunded.count))
		}
		w.sendBackground(writeBuilders[writeMix.draw(w.random)], player, scheduled)
	})
	p.addLoad(region.id, reads, func(w *worker, _ int, scheduled time.Duration) {
		player := w.drawOwnPlayer(w.drawRegion(region, settings.RoamingShare), scheduled, w.reserveRead)
		w.sendBackground(readBuilders[readMix.draw(w.random)], player, scheduled)
	})
}

// getOwnPlayer returns the worker's active player whose rank is closest to rank.
func (w *worker) getOwnPlayer(region *regionPlan, rank int) topology.PlayerID {
	if rank += w.index - rank%w.count; rank >= region.activeRanks.count {
		rank = w.index % region.activeRanks.count
	}
	return region.getPlayer(rank, region.activeSeed)
}

// drawOwnPlayer returns one of the worker's active players for which reserve succeeds.
func (w *worker) drawOwnPlayer(region *regionPlan, at time.Duration, reserve func(topology.PlayerID, time.Duration) bool) (player topology.PlayerID) {
	for drawCount := range maxPlayerDrawCount {
		rank := region.activeRanks.draw(w.random)
		if drawCount >= maxSkewedDrawCount {
			rank = w.random.IntN(region.activeRanks.count)
		}
		if player = w.getOwnPlayer(region, rank); reserve(player, at) {
			return player
		}
	}
	w.err = fmt.Errorf("%d active players of region %s are too few for background.max_player_writes_per_second=%d",
		region.activeRanks.count, w.layout[region.id].Name, w.scenario.Background.MaxPlayerWritesPerSecond)
	return player
}

// getWriteInterval returns the least time between a player's background writes. It leaves
// one write a second for a drop.
func (p *plan) getWriteInterval() time.Duration {
	if limit := p.scenario.Background.MaxPlayerWritesPerSecond; limit > 0 {
		return time.Second/time.Duration(limit-1) + 1
	}
	return 0
}

// allocatePlayers returns the states of the worker's active players of region. One array for all
// of them keeps the heap from growing during the run, and is quick to collect.
func (w *worker) allocatePlayers(region *regionPlan) []playerState {
	if w.players[region.id] == nil {
		w.players[region.id] = make([]playerState, region.activeRanks.count/w.count+1)
	}
	return w.players[region.id]
}

// findPlayer returns nil unless player is one of the worker's active players.
func (w *worker) findPlayer(player topology.PlayerID) *playerState {
	region := w.regions[player.Region]
	if !w.hasPlayerState() || player.Account-1 >= uint64(region.playerCount) {
		return nil
	}
	rank := region.activeOrder.findIndex(int(player.Account - 1))
	if rank >= region.activeRanks.count || rank%w.count != w.index {
		return nil
	}
	return &w.allocatePlayers(region)[rank/w.count]
}

// reserveWrite reports whether player's limit allows a write at the given time, and counts it if so.
func (w *worker) reserveWrite(player topology.PlayerID, at time.Duration) bool {
	state := w.findPlayer(player)
	return state == nil || w.reserveInterval(&state.nextWriteTime, at, w.getWriteInterval())
}

// reserveRead is reserveWrite for a read.
func (w *worker) reserveRead(player topology.PlayerID, at time.Duration) bool {
	state := w.findPlayer(player)
	return state == nil || w.reserveInterval(&state.nextReadTime, at, time.Duration(float64(w.getWriteInterval())/w.scenario.Background.ReadsPerWrite))
}

func (w *worker) reserveInterval(nextTime *time.Duration, at, interval time.Duration) bool {
	elapsed := at + w.scenario.Warmup.Duration
	if interval > 0 && *nextTime > elapsed {
		return false
	}
	*nextTime = elapsed + interval
	return true
}

// reserveNextWrite counts a write of player at the first time from earliest on that its limit allows, and returns that time.
func (w *worker) reserveNextWrite(player topology.PlayerID, earliest time.Duration) time.Duration {
	if state := w.findPlayer(player); state != nil {
		earliest = max(earliest, state.nextWriteTime-w.scenario.Warmup.Duration)
	}
	w.reserveWrite(player, earliest)
	return earliest
}

// getSession returns the session of the player that makes r, or nil. The session of
// one who only takes part in a drop or views it starts with r.
func (w *worker) getSession(r *request) *client.Session {
	if !w.scenario.Client.HasSessions || r.class >= classPoll {
		return nil
	}
	if state := w.findPlayer(r.player); state != nil {
		return &state.session
	}
	return w.client.NewSession()
}
