package checker

import (
	"cmp"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// closure is the end of a player's ID. A pass collects them, and the next one uses them, as for bindings.
type closure struct {
	// successor is zero unless the player has moved.
	successor topology.PlayerID
	// erasure is nil unless the ID was erased, and first is the earlier of its move and its erasure.
	erasure, first *history.Call
}

func (c *checker) addClosure(decided operation) {
	if !decided.isOK {
		return
	}
	move := decided.Request.GetMovePlayer()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.foundClosures[decided.player]
	if found.first == nil || decided.Invoked < found.first.Invoked {
		found.first = &decided.Call
	}
	if move == nil {
		found.erasure = &decided.Call
	} else if found.successor != (topology.PlayerID{}) || c.foundSuccessors[c.parsePlayer(move.NewPlayer)] {
		c.repeatedMoves = append(c.repeatedMoves, decided.Write)
	} else {
		found.successor, c.foundSuccessors[c.parsePlayer(move.NewPlayer)] = c.parsePlayer(move.NewPlayer), true
	}
	c.foundClosures[decided.player] = found
}

// getLatestID returns the ID at which the credits of player end.
func (c *checker) getLatestID(player topology.PlayerID) topology.PlayerID {
	for range len(c.closures) { // A wrong history can have a cycle.
		if c.closures[player].successor == (topology.PlayerID{}) {
			break
		}
		player = c.closures[player].successor
	}
	return player
}

func (c *checker) parseLatestID(text string) topology.PlayerID {
	return c.getLatestID(c.parsePlayer(text))
}

// returnIfErased reports whether the recipient of sent was erased. Only a transfer that follows the erasure has certainly returned.
func (c *checker) returnIfErased(sent transfer) bool {
	switch erasure := c.closures[c.getLatestID(sent.recipient)].erasure; {
	case erasure == nil:
		return false
	case c.isBefore(*erasure, sent.call):
		c.creditPlayer(sent.sender, sent.amount)
	default:
		c.addPossibleChange(sent.sender, sent.amount.getFingerprint())
	}
	return true
}

// checkClosedWrite requires a write that has succeeded not to follow the erasure of its player.
func (c *checker) checkClosedWrite(decided operation) {
	if erasure := c.closures[decided.player].erasure; decided.isOK && erasure != nil && c.isBefore(*erasure, decided.Call) {
		c.addViolation(Rules, "an erased player has executed %s", describeWrite(decided.Write))
	}
}

// settleClosures gives all that is expected of a moved player to its latest ID. It follows every other change of the accounts.
func (c *checker) settleClosures() {
	for _, move := range c.repeatedMoves {
		c.addViolation(Conservation, "a second move from or to one ID has succeeded: %s", describeWrite(move))
	}
	for player := range c.closures {
		var closed account
		c.accounts.update(player, func(target *account) { closed, target.isClosed = *target, true })
		latest := c.getLatestID(player)
		if latest == player {
			continue
		}
		c.accounts.update(latest, func(target *account) {
			for _, stack := range c.history.Setup.Population.AppendHoldings(nil, player) {
				c.addToAccount(latest, target, convertStack(stack, 0))
			}
			c.addToAccount(latest, target) // This creates the details of an explained player.
			for asset, quantity := range closed.details {
				target.details[asset] += quantity
			}
			target.owned, target.possibleChanges = target.owned+closed.owned, append(target.possibleChanges, closed.possibleChanges...)
			target.isUndetermined = target.isUndetermined || closed.isUndetermined
			target.existsSince = cmp.Or(target.existsSince, closed.existsSince)
		})
	}
}
