package economy_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestMassExpiryIsPacedByLogTime(t *testing.T) {
	t.Parallel()
	c := newCell(t, 1)
	c.seedPlayers(10)
	const listingCount = 10_000
	closesAt := c.now.Add(time.Second)
	c.runCommands(listingCount, func(_ int, request *command.Command) {
		request.Operation, request.Currency, request.Price = command.OperationCreateListing, goldID, 200
		request.Debits = append(request.Debits, command.Amount{Asset: firstStackID, Quantity: 1})
		request.DurationMilliseconds = uint64(closesAt-c.now) / 1000
	})
	economytest.RequireEqual(t, "open listing count", c.states[0].GetCounts().Listings, listingCount)
	// 4,000 in the first second and 2,000 for its delay; the second has the rest.
	for c.now < closesAt.Add(time.Second) {
		c.runCycle()
	}
	if openCount := c.states[0].GetCounts().Listings; openCount < 4000 || openCount > 4500 {
		t.Errorf("open_count=%d after 1 s, expected 4,000 to 4,500", openCount)
	}
	for c.now < closesAt.Add(1600*time.Millisecond) {
		c.runCycle()
	}
	economytest.RequireEqual(t, "open listing count", c.states[0].GetCounts().Listings, 0)
}
