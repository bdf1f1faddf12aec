package drop

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// deadlineRules decides all that depends on time: what a control does, when a drop is announced
// and opens, and when its auctions and entries close.
type deadlineRules interface {
	beginEntry(transition Transition)
	// learnDrop merges definition into what the shard knows, and applies the change.
	learnDrop(definition *Definition) *Drop
	// loadTimers follows the load of the record of target.
	loadTimers(target *Drop)
	// applySync handles a message.KindDropSync.
	applySync(notice *message.Notice) error

	// These are the steps of control_drop.
	reserveControl(request *command.Command, operator *holdings.Player) command.Result
	decideControl(request *message.Request) command.Result
	settleControl(hold *holds.Hold, settlement *message.Settlement)

	// advanceSchedule handles the timer of the announcement or opening of target.
	advanceSchedule(target *Drop)
	isAnnounced(target *Drop) bool
	// isAbsenceUncertain reports whether id, which is hidden or unused, may be announced if the time is latest.
	isAbsenceUncertain(id uint64, latest hlc.Timestamp) bool
	// mayOpenBy is false if no drop opens after the last entry and by deadline.
	mayOpenBy(deadline hlc.Timestamp) bool
	listUnconfirmedRegions(target *Drop) (regions []topology.RegionID, isTracked bool)
	// checkBuyDate replaces the result of the check that target is open, if the date of request disagrees with it.
	checkBuyDate(target *Drop, request *command.Command, result command.Result) command.Result

	// checkEntryWindow passes if the shard takes entries of target, which has opened.
	checkEntryWindow(target *Drop) command.Result
	// advanceEntryWindow closes the entries of target if they are due, and otherwise sets their timer.
	advanceEntryWindow(target *Drop)
	getClosingTime(target *Drop) hlc.Timestamp
	// countClose handles, on the creator's shard, a shard's close of its entries under the definition closed.
	countClose(target *Drop, closed *Definition, notice *message.Notice)
	// releaseSeed follows the last close, and is repeated by the draw's timer if it sets one.
	releaseSeed(target *Drop)
	// announceWinners follows the decision of a draw, whose outcome has the returned definition.
	announceWinners(target *Drop) Definition
	// reportOutageEnd runs when trading is switched on again on the shard.
	reportOutageEnd()
}
