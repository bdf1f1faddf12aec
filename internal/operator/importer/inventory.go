package importer

import (
	"cmp"
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// inventory is the rows of one player.
type inventory struct {
	player    topology.PlayerID
	firstLine int
	rowCount  int
	// rows have no zero quantities.
	rows []row
	// isFinished means that the goroutine that parsed the rows has also normalized them.
	isFinished bool
	requests   []*sunreachv1.WriteRequest
}

func (i *Importer) normalizeInventory(target *inventory) *lineError {
	if err := target.normalizeRows(i.Catalog.GetRules()); err != nil {
		return &lineError{target.firstLine, fmt.Errorf("player %q: %w", i.Layout.FormatPlayer(target.player), err)}
	}
	return nil
}

// normalizeRows sorts the rows and merges those of one currency or stack. The
// requests thus do not depend on the file's row order.
func (v *inventory) normalizeRows(rules catalog.Rules) error {
	slices.SortFunc(v.rows, func(a, b row) int {
		if a.asset != b.asset {
			return cmp.Compare(a.asset.ID, b.asset.ID)
		}
		return cmp.Or(cmp.Compare(a.state, b.state), cmp.Compare(a.quantity, b.quantity))
	})
	merged := v.rows[:0]
	var assetTotal, slotCount int64
	for _, next := range v.rows {
		isRepeated := len(merged) > 0 && merged[len(merged)-1].asset == next.asset
		if !isRepeated {
			assetTotal = 0
		}
		if next.quantity > next.asset.BalanceLimit-assetTotal {
			return fmt.Errorf("the total of asset %q exceeds its balance_limit=%d", next.asset.Name, next.asset.BalanceLimit)
		}
		assetTotal += next.quantity
		switch {
		case next.asset.Kind == catalog.KindUnique:
			slotCount += next.quantity
		case isRepeated:
			merged[len(merged)-1].quantity = assetTotal
			continue
		case next.asset.Kind == catalog.KindStackable:
			slotCount++
		}
		merged = append(merged, next)
	}
	if v.rows = merged; slotCount > int64(rules.InventoryCapacity) {
		return fmt.Errorf("%d slots exceed inventory_capacity=%d", slotCount, rules.InventoryCapacity)
	}
	return nil
}

// splitMints divides the rows into mints within the limits of one request.
func (v *inventory) splitMints() [][]*sunreachv1.Amount {
	var mints [][]*sunreachv1.Amount
	var uniqueCount int64
	amounts := make([]sunreachv1.Amount, len(v.rows))
	for index, next := range v.rows {
		var addedUniqueCount int64
		if next.asset.Kind == catalog.KindUnique {
			addedUniqueCount = next.quantity
		}
		if len(mints) == 0 || len(mints[len(mints)-1]) == command.MaxAmountCount || uniqueCount+addedUniqueCount > command.MaxUniqueMintCount {
			mints, uniqueCount = append(mints, make([]*sunreachv1.Amount, 0, min(len(v.rows)-index, command.MaxAmountCount))), 0
		}
		amount := &amounts[index]
		if amount.Asset, amount.Quantity = next.asset.Name, next.quantity; next.state != "" {
			protocol.FillItemState(amount, []byte(next.state))
		}
		mints[len(mints)-1] = append(mints[len(mints)-1], amount)
		uniqueCount += addedUniqueCount
	}
	return mints
}

// canPrecedeMint reports whether splitMints can start another mint after one with these amounts.
func (i *Importer) canPrecedeMint(amounts []*sunreachv1.Amount) bool {
	return len(amounts) == command.MaxAmountCount || slices.ContainsFunc(amounts, func(amount *sunreachv1.Amount) bool {
		return i.Catalog.FindAsset(amount.GetAsset()).Kind == catalog.KindUnique
	})
}

// buildRequests sets target.requests, unless FromLine skips the player.
func (i *Importer) buildRequests(target *inventory) *lineError {
	if target.firstLine < i.FromLine {
		return nil
	}
	if err := i.normalizeInventory(target); err != nil {
		return err
	}
	mints, player := target.splitMints(), i.Layout.FormatPlayer(target.player)
	requestCount := len(mints)
	if requestCount == 0 || i.canPrecedeMint(mints[requestCount-1]) {
		// The last request then only consumes the key that further rows would use, so that they get key_conflict.
		requestCount++
	}
	for index := range requestCount {
		request := &sunreachv1.WriteRequest{Player: player, IdempotencyKey: fmt.Sprintf("import:%s:%d", i.Name, index)}
		if index == len(mints) {
			request.Operation = &sunreachv1.WriteRequest_CreatePlayer{CreatePlayer: &sunreachv1.CreatePlayer{}}
		} else {
			request.Operation = &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Amounts: mints[index], Reason: mintReason}}
		}
		target.requests = append(target.requests, request)
	}
	return nil
}
