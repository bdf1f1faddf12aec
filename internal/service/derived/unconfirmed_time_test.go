package derived

import (
	"log/slog"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

type startingBackend struct {
	catalogBackend
	isTimeConfirmed bool
}

func (b startingBackend) IsCellTimeConfirmed() bool { return b.isTimeConfirmed }

func TestPriceHistoryNeedsAConfirmedTime(t *testing.T) {
	for isTimeConfirmed, expectedCode := range map[bool]string{false: "unavailable", true: ""} {
		backend := startingBackend{catalogBackend{assets: catalog.GetDefault()}, isTimeConfirmed}
		service := New(topology.Layout{{Name: "europe", ShardCount: 1}}, backend, slog.New(slog.DiscardHandler))
		response := service.readPriceHistory(&sunreachv1.GetPriceHistoryRequest{Asset: "iron_ore", Currency: "gold"})
		if response.GetError().GetCode() != expectedCode {
			t.Errorf("response = %v with is_time_confirmed=%v, expected code=%q", response, isTimeConfirmed, expectedCode)
		}
	}
}
