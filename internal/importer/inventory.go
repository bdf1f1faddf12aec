package importer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/topology"
)

// inventory is the rows of one player.
type inventory struct {
	player    topology.PlayerID
	firstLine int
	rowCount  int
	// rows are sorted, without zero quantities, and with the rows of one
	// currency or stack merged. The requests thus do not depend on the file's row order.
	rows []row
}

// readInventories calls visit for each run of adjacent rows of one player.
func (i *Importer) readInventories(source io.Reader, visit func(*inventory) error) error {
	reader, err := i.newRowReader(source)
	if err != nil {
		return err
	}
	var current inventory
	for {
		next, err := reader.readRow()
		isEnd := errors.Is(err, io.EOF)
		if err != nil && !isEnd {
			return err
		}
		if current.rowCount > 0 && (isEnd || next.player != current.player) {
			if err := current.normalizeRows(i.Catalog.GetRules()); err != nil {
				return fmt.Errorf("line %d: player %q: %w", current.firstLine, i.Layout.FormatPlayer(current.player), err)
			}
			if err := visit(&current); err != nil {
				return err
			}
			current = inventory{rows: current.rows[:0]}
		}
		if isEnd {
			return nil
		}
		current.player, current.firstLine = next.player, cmp.Or(current.firstLine, next.line)
		if current.rowCount++; next.quantity > 0 {
			current.rows = append(current.rows, next)
		}
	}
}

func (v *inventory) normalizeRows(rules catalog.Rules) error {
	slices.SortFunc(v.rows, func(a, b row) int {
		if a.asset != b.asset {
			return cmp.Compare(a.asset.ID, b.asset.ID)
		}
		return cmp.Or(cmp.Compare(a.attributes, b.attributes), cmp.Compare(a.quantity, b.quantity))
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
	for _, next := range v.rows {
		var addedUniqueCount int64
		if next.asset.Kind == catalog.KindUnique {
			addedUniqueCount = next.quantity
		}
		if len(mints) == 0 || len(mints[len(mints)-1]) == command.MaxAmountCount || uniqueCount+addedUniqueCount > command.MaxUniqueMintCount {
			mints, uniqueCount = append(mints, nil), 0
		}
		mints[len(mints)-1] = append(mints[len(mints)-1],
			&sunreachv1.Amount{Asset: next.asset.Name, Quantity: next.quantity, Attributes: next.attributes})
		uniqueCount += addedUniqueCount
	}
	return mints
}
