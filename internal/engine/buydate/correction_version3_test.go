package buydate

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// The first buy's check has measured the greater offset.
func TestCorrectedBuyDatesKeepTheirOrder(t *testing.T) {
	const opensAt = hlc.Timestamp(1_800_000_000_000_000)
	first := correctBuyDate(opensAt.Add(-200*time.Millisecond), opensAt, 410*time.Millisecond)
	second := correctBuyDate(opensAt.Add(-150*time.Millisecond), opensAt, 300*time.Millisecond)
	if first < opensAt || second <= first || second > opensAt.Add(time.Millisecond) {
		t.Errorf("the dates are %v and %v after the opening, expected an increase within its first millisecond", first.Sub(opensAt), second.Sub(opensAt))
	}
}
