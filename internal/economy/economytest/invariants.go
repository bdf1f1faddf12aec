package economytest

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

// CheckInvariants checks conservation, on each shard and in the world, the
// uniqueness of serials and the equality of replicas. Messages may be in transit.
func (w *World) CheckInvariants() {
	w.T.Helper()
	supply, existing, serials := assetSums{}, assetSums{}, map[uint64]bool{}
	for _, shard := range w.Shards {
		state := shard.Leader.State
		expectedHeld, held := assetSums{}, assetSums{}
		for _, totals := range state.GetTotals() {
			created := new(big.Int).Sub(totals.Minted.ToBigInt(), totals.Sunk.ToBigInt())
			created.Add(created, totals.Debts.ToBigInt())
			arrived := new(big.Int).Sub(totals.Received.ToBigInt(), totals.Sent.ToBigInt())
			RequireEqual(w.T, "running total held", totals.GetHeld().String(), arrived.Add(arrived, created).String())
			expectedHeld.addQuantity(totals.Asset, totals.GetHeld())
			supply.addQuantity(totals.Asset, created)
		}
		RequireNoError(w.T, state.VisitHoldings(func(holding economy.Holding) {
			if holding.Location != economy.LocationMessage {
				held.addQuantity(holding.Asset, big.NewInt(holding.Quantity))
			} else if holding.Sequence <= w.ByID[holding.Destination].Leader.State.Inbox().GetHighWaterMark(shard.ID, holding.Lane) {
				return
			}
			existing.addQuantity(holding.Asset, big.NewInt(holding.Quantity))
			if holding.Serial == 0 {
				return
			}
			RequireEqual(w.T, fmt.Sprintf("serial %d is duplicated", holding.Serial), serials[holding.Serial], false)
			serials[holding.Serial] = true
			if located, _ := state.FindItem(holding.Serial); holding.Location != economy.LocationMessage {
				RequireEqual(w.T, "location from FindItem", located.Location, holding.Location)
			}
		}))
		RequireEqual(w.T, "holdings of shard "+shard.ID.String(), fmt.Sprint(held), fmt.Sprint(expectedHeld))
		if w.HasFollowers {
			RequireEqual(w.T, "follower's hash", shard.follower.State.GetHash(), state.GetHash())
		}
	}
	RequireEqual(w.T, "holdings of the world", fmt.Sprint(existing), fmt.Sprint(supply))
}

// CheckDrained checks that the outboxes are empty, and that the remaining holds
// are exactly the leading bids and waiting buyers that their owners know of.
func (w *World) CheckDrained() {
	w.T.Helper()
	atOwners, atPlayers := map[string]int64{}, map[string]int64{}
	for _, shard := range w.Shards {
		state := shard.Leader.State
		RequireEqual(w.T, "outbox size", state.Outbox().Len(), 0)
		RequireNoError(w.T, state.VisitHoldings(func(holding economy.Holding) {
			if holding.Location == economy.LocationBid || holding.Location == economy.LocationWaitlist {
				atOwners[fmt.Sprint(holding.Player, holding.ObjectID)] += holding.Quantity
			}
		}))
		for hold := range state.Holds() {
			RequireEqual(w.T, "hold of "+hold.Operation.String()+" is pending", hold.IsPending, hold.Operation == command.OperationBuyDrop)
			atPlayers[fmt.Sprint(hold.Player, hold.Target)] += hold.Funds.Quantity
		}
	}
	RequireEqual(w.T, "holds", fmt.Sprint(atPlayers), fmt.Sprint(atOwners))
}

// CheckVisibility checks that get_player shows all that players own on any shard. No request may be in transit.
func (w *World) CheckVisibility(players ...string) {
	w.T.Helper()
	assets, stored := w.Shards[0].Leader.State.GetCatalog(), map[[2]string]int64{}
	for _, shard := range w.Shards {
		RequireNoError(w.T, shard.Leader.State.VisitHoldings(func(holding economy.Holding) {
			if holding.Location != economy.LocationMessage {
				stored[[2]string{w.Layout.FormatPlayer(holding.Player), assets.GetAssetName(holding.Asset)}] += holding.Quantity
			}
		}))
	}
	for _, player := range players {
		for _, asset := range assets.ListAssets() {
			RequireEqual(w.T, asset.Name+" in get_player of "+player, w.ReadOwnership(player, asset.Name).Total, stored[[2]string{player, asset.Name}])
		}
	}
}
