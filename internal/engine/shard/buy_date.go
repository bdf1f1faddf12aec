package shard

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// dateBuy keeps the date of a buy_drop within the buyer's region, whose clocks open the drop.
// A node of another region removes it, and the first node of that region sets it.
func (e *Engine) dateBuy(call *Call) {
	if call.Command == nil || call.Origin == 0 && e.getRoute(call.Shard).replica != nil || command.Peek(call.Command).Operation != command.OperationBuyDrop {
		return
	}
	if e.world.GetClusterVersion() <= format.Version3 {
		e.markBuyForOtherCell(call)
		return
	}
	sender, isHome := e.peers[call.Origin], call.Shard.Region() == e.region
	buy := &e.decodedCommand
	if isHome && (sender == nil || sender.cell.Region == e.region) || buy.Decode(call.Command) != nil {
		return
	}
	if buy.ReceivedAt, buy.IsDatedByOtherCell = 0, false; isHome {
		// The shard refuses a new buy whose date is marked, and still answers a retry.
		buy.ReceivedAt, buy.IsDatedByOtherCell = e.time.Now(), !e.time.IsAccurate() || !e.time.CanDateEntries()
	}
	call.Command = buy.Append(nil)
}
