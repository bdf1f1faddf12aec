// Package buydate keeps the date of a buy_drop within the buyer's region, whose clocks open the drop.
// A node of another region removes the date, and the first node of that region sets it.
package buydate

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/engine/peer"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// earliestDate is the lower bound of a node that has none. Zero would be no date.
const earliestDate = 1

// Dater dates the buys that pass through one node. Only the event loop may call it.
type Dater struct {
	node  *local.Node
	peers *peer.Set
	// hasReplica reports whether a shard is loaded on this node.
	hasReplica func(topology.ShardID) bool
	// buy is the buffer of each decoded command.
	buy command.Command
}

// NewDater returns the Dater of node.
func NewDater(node *local.Node, peers *peer.Set, hasReplica func(topology.ShardID) bool) *Dater {
	return &Dater{node: node, peers: peers, hasReplica: hasReplica}
}

// DateCall replaces the command of a buy that enters or leaves its region on this node.
func (d *Dater) DateCall(call *rpc.Call) {
	if call.Header.Operation != command.OperationBuyDrop || call.Origin == 0 && d.hasReplica(call.Shard) || d.markForVersion3(call) {
		return
	}
	sender, isHome := d.peers.Find(call.Origin), call.Shard.Region() == d.node.Region
	if isHome && (sender == nil || sender.Cell.Region == d.node.Region) || d.buy.Decode(call.Command) != nil {
		return
	}
	if d.buy.ReceivedAt, d.buy.IsDatedByOtherCell = 0, false; isHome {
		source := d.node.Time
		d.buy.ReceivedAt, d.buy.IsDatedByOtherCell = source.Now(), !source.IsAccurate()
		if !source.CanDateEntries() {
			d.buy.ReceivedAt, d.buy.IsDatedByOtherCell = earliestDate, true
		}
	}
	call.SetCommand(d.buy.Append(nil))
}
