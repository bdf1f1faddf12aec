package bench

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/lab/measure"
)

func TestWindowCountsFixedPriceAndAuctionedCopies(t *testing.T) {
	measurements := measure.NewMeasurements()
	measurements.AddCount(measure.DropWins, 0, time.Second, 3)
	measurements.AddCount(measure.DropAuctionWins, 1, time.Second, 2)
	if count := newWindow(measurements, 1).DropWinCount; count != 5 {
		t.Errorf("drop_win_count=%d, expected 5", count)
	}
}
