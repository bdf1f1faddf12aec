package sample

import "testing"

func TestPrices(t *testing.T) {
	if !isAffordable(1, 2) || addFee(2, 1) != 3 {
		t.Error("expected isAffordable(1, 2) and addFee(2, 1) = 3")
	}
}
