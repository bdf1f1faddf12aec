package derived

import (
	"log/slog"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
)

// A replica that is replaced by a snapshot keeps applying while its successor
// loads, and is reset only afterwards. A load may also be discarded.
func TestFeedContinuesAcrossReplacedAndDiscardedReplicas(t *testing.T) {
	layout := topology.Layout{{Name: "europe", ShardCount: 1}}
	service := New(layout, nil, slog.New(slog.DiscardHandler))
	loadReplica := func(appliedIndex uint64) (onInstall func()) {
		store := kv.NewMemory()
		store.Apply(economy.NewGenesis(0, layout, catalog.GetDefault()))
		state, err := economy.Load(0, store)
		if err != nil {
			t.Fatal(err)
		}
		return service.OnLoad(0, appliedIndex, state)
	}
	createListing := func(index uint64) {
		listing := economy.Listing{ID: index, State: economy.ListingOpen, Asset: 100, Currency: 1, Quantity: 1, UnitPrice: 1}
		service.OnApply(0, index, &economy.Output{Timestamp: hlc.Timestamp(index), ListingChanges: []economy.ListingImage{{Listing: listing}}})
	}
	loadReplica(1)()
	createListing(2)
	installSuccessor := loadReplica(10)
	createListing(3)
	service.OnReset(0)
	installSuccessor()
	createListing(11)
	loadReplica(5)
	createListing(12)
	if err := service.mirror.ApplyRegion(0, time.Now()); err != nil {
		t.Fatal(err)
	}
	for listingID, expected := range map[uint64]bool{2: false, 3: false, 11: true, 12: true} {
		if _, exists := service.index.FindDocument(listingID); exists != expected {
			t.Errorf("listing %d: exists=%v, expected %v", listingID, exists, expected)
		}
	}
}
