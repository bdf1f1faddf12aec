package bench

import (
	"slices"
	"testing"
)

func TestGoodputAveragesStepsWithOneOfferedRate(t *testing.T) {
	report := Report{Steps: []Step{
		{StartSecond: 0, EndSecond: 1, OfferedWritesPerSecond: 120, WritesPerSecond: 115},
		{StartSecond: 1, EndSecond: 2, OfferedWritesPerSecond: 150, WritesPerSecond: 40},
		{StartSecond: 2, EndSecond: 3, OfferedWritesPerSecond: 400, WritesPerSecond: 70},
		{StartSecond: 3, EndSecond: 4, OfferedWritesPerSecond: 200, WritesPerSecond: 90},
		{StartSecond: 4, EndSecond: 7, OfferedWritesPerSecond: 120, WritesPerSecond: 95},
	}}
	report.addGoodput()
	if expected := []Goodput{{120, 100}, {150, 40}, {200, 90}, {400, 70}}; !slices.Equal(report.Goodputs, expected) {
		t.Fatalf("goodputs = %v, expected %v", report.Goodputs, expected)
	}
	if share := *report.OverloadGoodputShare; share != 0.7 {
		t.Errorf("overload_goodput_share=%g, expected 0.7", share)
	}
}

func TestGoodputIsOmittedBelowTwiceThePeak(t *testing.T) {
	report := Report{Steps: []Step{{EndSecond: 1, OfferedWritesPerSecond: 199, WritesPerSecond: 100}}}
	if report.addGoodput(); report.OverloadGoodputShare != nil {
		t.Errorf("overload_goodput_share=%g, expected none", *report.OverloadGoodputShare)
	}
}
