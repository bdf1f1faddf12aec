package main

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

func (c *checker) collectPreviousIDs() {
	c.previousIDs, c.successfulMoves = map[string]string{}, map[string]*write{}
	for _, current := range c.writes {
		if result, _ := current.getResult(); result.GetOutcome() == outcomeOK && current.request.GetMovePlayer() != nil {
			c.previousIDs[current.request.GetMovePlayer().NewPlayer] = current.request.Player
			c.successfulMoves[current.request.Player] = current
		}
	}
}

// hasEarlierIDIn reports whether player has moved from region, directly or not.
func (c *checker) hasEarlierIDIn(player string, region int) bool {
	// The bound ends a cycle, which a falsified record can have.
	for range len(c.previousIDs) {
		if player = c.previousIDs[player]; player != "" && getRegion(player) == region {
			return true
		}
	}
	return false
}

// listLaterIDs returns the IDs to which player has moved, directly or not, by moves that started before end.
func (c *checker) listLaterIDs(player string, end int64) (ids []string) {
	for move := c.successfulMoves[player]; move != nil && move.start < end && len(ids) < len(c.successfulMoves); move = c.successfulMoves[player] {
		player = move.request.GetMovePlayer().NewPlayer
		ids = append(ids, player)
	}
	return ids
}

// mayAbandonmentReach reports whether an abandon_key under the old ID player may have needed region by end.
// It continues to the later IDs, each of which asks its earlier ones.
func (c *checker) mayAbandonmentReach(player string, region int, end int64) bool {
	return slices.ContainsFunc(c.listLaterIDs(player, end), func(id string) bool { return getRegion(id) == region || c.hasEarlierIDIn(id, region) })
}

// checkMoves checks the rules of "Moving a player" in docs/accounts.md. checkPlayers follows the assets.
func (c *checker) checkMoves() {
	departures, arrivals := map[string]decision{}, map[string]decision{}
	for _, decided := range c.decisions {
		if move := decided.request.GetMovePlayer(); move != nil && decided.result.Outcome == outcomeOK {
			_, hasDeparted := departures[decided.request.Player]
			_, hasArrived := arrivals[move.NewPlayer]
			c.expect("MV an ID is left at most once, and entered at most once", !hasDeparted && !hasArrived, decided)
			departures[decided.request.Player], arrivals[move.NewPlayer] = decided, decided
		}
	}
	const rule = "MV an old ID serves no new write or read"
	for _, decided := range c.decisions {
		move, hasMoved := departures[decided.request.Player]
		if hasMoved && move.end < decided.start {
			c.expect(rule, decided.result.Outcome != outcomeOK, decided, move)
		}
		if decided.getCode() == "player_moved" {
			c.expect("MV player_moved is true, and names the new ID",
				hasMoved && move.start < decided.end && decided.result.Error.Player == move.request.GetMovePlayer().NewPlayer, decided)
		}
		for _, sent := range decided.attempts {
			if sent.kind == attemptRepeat && isFinal(sent.response) && sent.response.GetError().GetCode() != "player_moved" {
				c.expect("MV a key returns its result under the new ID", proto.Equal(sent.response, decided.result), decided)
			}
		}
	}
	for _, current := range c.reads {
		player := current.response.GetPlayer()
		if move, hasMoved := departures[player.GetPlayer()]; hasMoved {
			c.expect(rule, move.end > current.start, current, move)
		}
		var previous []string
		for move, exists := arrivals[player.GetPlayer()]; exists && len(previous) <= len(arrivals); move, exists = arrivals[move.request.Player] {
			previous = slices.Insert(previous, 0, move.request.Player)
		}
		if len(previous) > 0 {
			c.expect("MV the new ID has the previous ones, and continues the version", slices.Equal(player.PreviousPlayers, previous) &&
				player.Version >= arrivals[player.Player].result.Version, current, player, previous)
		}
	}
}
