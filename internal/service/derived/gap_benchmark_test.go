package derived

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/index/search"
)

const (
	gapListingCount, gapSellerCount = 500_000, 5000
	gapRoundInterval                = 5 * time.Millisecond
	gapCatalog                      = `assets = [{ id = 1, name = "gold", kind = "currency" }, { id = 2, name = "ore", kind = "stackable" }]`
)

// gapShard is one shard whose changes go straight to an index. It measures both, from the last reset.
type gapShard struct {
	b        *testing.B
	state    *economy.State
	builder  economy.EntryBuilder
	output   economy.Output
	encoder  listingEncoder
	index    *search.Index
	payload  []byte
	now      hlc.Timestamp
	keyCount uint64

	changeCount                           int
	applyTime, maxEntryTime, indexingTime time.Duration
}

func (s *gapShard) commitEntry(interval time.Duration) {
	s.now = s.now.Add(interval)
	entry := s.builder.Finish(s.now, 0)
	s.builder.Reset()
	startedAt := time.Now()
	s.state.Apply(1, entry, &s.output)
	s.payload = s.encoder.appendChanges(s.payload[:0], s.output.ListingChanges)
	appliedAt := time.Now()
	if len(s.payload) > 0 {
		if failures := s.index.ApplyChanges(func(yield func(topology.ShardID, []byte) bool) { yield(0, s.payload) }); len(failures) > 0 {
			s.b.Fatal(failures)
		}
	}
	s.changeCount, s.indexingTime = s.changeCount+len(s.output.ListingChanges), s.indexingTime+time.Since(appliedAt)
	s.applyTime, s.maxEntryTime = s.applyTime+appliedAt.Sub(startedAt), max(s.maxEntryTime, appliedAt.Sub(startedAt))
}

func (s *gapShard) addCommand(request command.Command) {
	s.keyCount++
	request.Key = command.NewKeyID(request.Player, fmt.Sprintf("%08x-%04x-7000-8000-%012x", s.now/1000>>16, s.now/1000&0xffff, s.keyCount))
	s.builder.AddCommand(request.Append(nil), nil)
}

func (s *gapShard) setTrading(isEnabled bool) {
	s.addCommand(command.Command{Operation: command.OperationSetSwitch, Feature: command.FeatureTrading, IsEnabled: isEnabled})
	s.commitEntry(gapRoundInterval)
}

// newGapShard has listings whose deadlines are spread over the 24 h that follow the next 10 minutes.
func newGapShard(b *testing.B, version format.Version, auctionPercent int) *gapShard {
	layout := topology.Layout{{Name: "east", ShardCount: 1}}
	assets, err := catalog.Parse([]byte(gapCatalog))
	if err != nil {
		b.Fatal(err)
	}
	store := kv.NewMemory()
	store.Apply(economy.NewGenesis(0, layout, assets))
	s := &gapShard{b: b, builder: economy.EntryBuilder{Version: version}, index: search.NewIndex(nil), now: hlc.FromTime(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))}
	if s.state, err = economy.Load(0, store); err != nil {
		b.Fatal(err)
	}
	s.encoder = listingEncoder{state: s.state}
	random := rand.New(rand.NewPCG(1, 0))
	for account := range uint64(gapSellerCount) {
		seller := topology.PlayerID{Account: account + 1}
		s.addCommand(command.Command{Operation: command.OperationMint, Player: seller, Credits: []command.Amount{{Asset: 1, Quantity: 1e6}, {Asset: 2, Quantity: 1e6}}})
		for range gapListingCount / gapSellerCount {
			listing := command.Command{
				Operation: command.OperationCreateListing, Player: seller, Debits: []command.Amount{{Asset: 2, Quantity: 1}}, Currency: 1,
				Price: 1 + random.Int64N(1000), DurationMilliseconds: 600_000 + random.Uint64N(24*3600*1000),
			}
			if random.IntN(100) < auctionPercent {
				listing.Price, listing.Auction = 0, command.AuctionTerms{StartingBid: listing.Price, MinIncrement: 1}
			}
			s.addCommand(listing)
		}
		s.commitEntry(gapRoundInterval)
	}
	if count := s.index.CountListings(); count != gapListingCount {
		b.Fatalf("the index has %d listings, expected %d", count, gapListingCount)
	}
	return s
}

// measureEvent reports what follows event, in rounds, until a second has at most 100 changes.
func (s *gapShard) measureEvent(event func(*gapShard)) {
	s.changeCount, s.applyTime, s.maxEntryTime, s.indexingTime = 0, 0, 0, 0
	event(s)
	var maxChangeCount, secondCount int
	for previousCount := -1; secondCount == 0 || s.changeCount > previousCount+100; secondCount++ {
		previousCount = s.changeCount
		for range time.Second / gapRoundInterval {
			s.commitEntry(gapRoundInterval)
		}
		maxChangeCount = max(maxChangeCount, s.changeCount-previousCount)
	}
	for unit, value := range map[string]float64{
		"ns/op": 0, "changes": float64(s.changeCount), "max-changes/s": float64(maxChangeCount), "sweep-s": float64(secondCount - 1),
		"max-entry-ms": s.maxEntryTime.Seconds() * 1000, "shard-cpu-s": s.applyTime.Seconds(), "index-cpu-s": s.indexingTime.Seconds(),
	} {
		s.b.ReportMetric(value, unit)
	}
}

// BenchmarkGap measures what a shard with 500,000 listings publishes after an event. Run it with -benchtime 1x.
func BenchmarkGap(b *testing.B) {
	for _, event := range []struct {
		name    string
		version format.Version
		run     func(*gapShard)
	}{
		{"gap=30s", format.Latest, func(s *gapShard) { s.commitEntry(30 * time.Second) }},
		{"gap=720h", format.Latest, func(s *gapShard) { s.commitEntry(720 * time.Hour) }},
		{"trading_off=1s", format.Latest, func(s *gapShard) { s.setTrading(false); s.commitEntry(time.Second); s.setTrading(true) }},
		{"upgrade", format.Version3, func(s *gapShard) { s.builder.Version = format.Latest }},
	} {
		for _, auctionPercent := range []int{0, 20, 100} {
			b.Run(fmt.Sprintf("%s/auctions=%d%%", event.name, auctionPercent), func(b *testing.B) {
				newGapShard(b, event.version, auctionPercent).measureEvent(event.run)
			})
		}
	}
}
