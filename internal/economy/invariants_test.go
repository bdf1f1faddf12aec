package economy_test

import (
	"fmt"
	"math/big"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// assetSums maps each asset to an exact sum.
type assetSums map[catalog.AssetID]*big.Int

func (a assetSums) addQuantity(asset catalog.AssetID, quantity *big.Int) {
	if a[asset] == nil {
		a[asset] = new(big.Int)
	}
	if a[asset].Add(a[asset], quantity).Sign() == 0 {
		delete(a, asset)
	}
}

// checkInvariants checks conservation, on each shard and in the world, the
// uniqueness of serials and the equality of replicas. Messages may be in transit.
func (w *world) checkInvariants() {
	w.t.Helper()
	supply, existing, serials := assetSums{}, assetSums{}, map[uint64]bool{}
	for _, shard := range w.shards {
		state := shard.leader.state
		expectedHeld, held := assetSums{}, assetSums{}
		for _, totals := range state.GetTotals() {
			created := new(big.Int).Sub(totals.Minted.ToBigInt(), totals.Sunk.ToBigInt())
			arrived := new(big.Int).Sub(totals.Received.ToBigInt(), totals.Sent.ToBigInt())
			requireEqual(w.t, "running total held", totals.GetHeld().String(), arrived.Add(arrived, created).String())
			expectedHeld.addQuantity(totals.Asset, totals.GetHeld())
			supply.addQuantity(totals.Asset, created)
		}
		requireNoError(w.t, state.VisitHoldings(func(holding economy.Holding) {
			if holding.Location != economy.LocationMessage {
				held.addQuantity(holding.Asset, big.NewInt(holding.Quantity))
			} else if holding.Sequence <= w.byID[holding.Destination].leader.state.Inbox().GetHighWaterMark(shard.id, holding.Lane) {
				return
			}
			existing.addQuantity(holding.Asset, big.NewInt(holding.Quantity))
			if holding.Serial == 0 {
				return
			}
			requireEqual(w.t, fmt.Sprintf("serial %d is duplicated", holding.Serial), serials[holding.Serial], false)
			serials[holding.Serial] = true
			if located, _ := state.FindItem(holding.Serial); holding.Location != economy.LocationMessage {
				requireEqual(w.t, "location from FindItem", located.Location, holding.Location)
			}
		}))
		requireEqual(w.t, "holdings of shard "+shard.id.String(), fmt.Sprint(held), fmt.Sprint(expectedHeld))
		if w.hasFollowers {
			requireEqual(w.t, "follower's hash", shard.follower.state.GetHash(), state.GetHash())
		}
	}
	requireEqual(w.t, "holdings of the world", fmt.Sprint(existing), fmt.Sprint(supply))
}

// checkDrained checks that the outboxes are empty, and that the remaining holds
// are exactly the leading bids and waiting buyers that their owners know of.
func (w *world) checkDrained() {
	w.t.Helper()
	atOwners, atPlayers := map[string]int64{}, map[string]int64{}
	for _, shard := range w.shards {
		state := shard.leader.state
		requireEqual(w.t, "outbox size", state.Outbox().Len(), 0)
		requireNoError(w.t, state.VisitHoldings(func(holding economy.Holding) {
			if holding.Location == economy.LocationBid || holding.Location == economy.LocationWaitlist {
				atOwners[fmt.Sprint(holding.Player, holding.ObjectID)] += holding.Quantity
			}
		}))
		for hold := range state.Holds() {
			requireEqual(w.t, "hold of "+hold.Operation.String()+" is pending", hold.IsPending, hold.Operation == command.OperationBuyDrop)
			atPlayers[fmt.Sprint(hold.Player, hold.Target)] += hold.Funds.Quantity
		}
	}
	requireEqual(w.t, "holds", fmt.Sprint(atPlayers), fmt.Sprint(atOwners))
}
