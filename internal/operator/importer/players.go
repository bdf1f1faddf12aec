package importer

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// Player is the rows of one player, as the amounts of one write.
type Player struct {
	ID topology.PlayerID
	// Line is that of the first row.
	Line int
	// Amounts does not depend on the order of the rows. It is empty if all their quantities are zero.
	Amounts []*sunreachv1.Amount
}

// normalizeForOneWrite returns the check that a player's rows fit in one write, which takes value if isDebit.
func (i *Importer) normalizeForOneWrite(isDebit bool) func(*inventory) *lineError {
	return func(target *inventory) *lineError {
		rules := i.Catalog.GetRules()
		rules.InventoryCapacity = math.MaxInt // What does not fit becomes claimable.
		err := target.normalizeRows(rules)
		if index := slices.IndexFunc(target.rows, func(next row) bool { return next.asset.Kind == catalog.KindUnique }); err == nil && isDebit && index >= 0 {
			err = fmt.Errorf("asset %q is a unique item type, which only a write that names a serial can take", target.rows[index].asset.Name)
		}
		if err == nil && len(target.splitMints()) > 1 {
			err = fmt.Errorf("the rows exceed one write's %d amounts or %d unique items", command.MaxAmountCount, command.MaxUniqueMintCount)
		}
		if err != nil {
			return &lineError{target.firstLine, fmt.Errorf("player %q: %w", i.Layout.FormatPlayer(target.player), err)}
		}
		return nil
	}
}

// CheckPlayers is CheckFile for a file that has one write for each player. isDebit says that the write takes its amounts.
func (i *Importer) CheckPlayers(ctx context.Context, source io.Reader, isDebit bool) (Summary, error) {
	return i.checkInventories(ctx, source, i.normalizeForOneWrite(isDebit))
}

// ReadPlayers calls visit for each player of a file that CheckPlayers has accepted, in file order.
func (i *Importer) ReadPlayers(source io.Reader, visit func(Player) error) error {
	visited := map[topology.PlayerID]bool{}
	return i.readInventories(source, i.normalizeForOneWrite(false), func(next *inventory) error {
		if visited[next.player] {
			return nil
		}
		if i.HasOnlyPlayers { // Only such a file may repeat a player.
			visited[next.player] = true
		}
		return visit(Player{next.player, next.firstLine, slices.Concat(next.splitMints()...)})
	}, func(found *lineError) error { return found })
}
