package market_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/economy/market"
)

// These repeat the documented rules, so that a change of the product's constants fails the test.
const (
	documentedMaxEntryInterval = time.Second
	documentedGracePeriod      = 10 * time.Second
)

// observedListing is what deadlineObserver knows of one listing of the south.
type observedListing struct {
	id        uint64
	isAuction bool
	// openDuration is the true time for which the listing has accepted requests. It must reach duration, which bids extend up to maxDuration.
	openDuration, duration, maxDuration time.Duration
	highestBid                          int64
	highestBidder                       string
	// maxClosesAt is the latest closes_at that the shard has published.
	maxClosesAt hlc.Timestamp
	hasEnded    bool
}

// deadlineObserver follows the entries of the south's shard in true time. It reads none of the shard's clocks or deadlines.
type deadlineObserver struct {
	*economytest.World
	seller   string
	bidders  []string
	listings []*observedListing
	// These describe the end of the previous entry.
	lastEntryAt   hlc.Timestamp
	lastOffset    time.Duration
	wasTrading    bool
	wasRestricted map[string]bool
	openSinceGap  time.Duration
}

const observedExtension, observedMaxExtension = 3 * time.Second, 5 * time.Second

func (o *deadlineObserver) isInGracePeriod() bool {
	return o.openSinceGap < documentedGracePeriod
}

// observeInterval classifies the true time since the previous entry.
func (o *deadlineObserver) observeInterval() {
	elapsed, offset := o.Now.Sub(o.lastEntryAt), o.CellTimeOffsets[economytest.SouthShard.Region()]
	switch {
	case max(elapsed, elapsed+offset-o.lastOffset) > documentedMaxEntryInterval:
		o.openSinceGap = 0
	case o.wasTrading:
		o.openSinceGap += elapsed
		for _, listing := range o.listings {
			listing.openDuration += elapsed
		}
	}
	o.lastEntryAt, o.lastOffset = o.Now, offset
}

func (o *deadlineObserver) observeEntry(shard *economytest.Shard) {
	if shard.ID != economytest.SouthShard {
		return
	}
	o.observeInterval()
	for _, change := range shard.Leader.Output.ListingChanges {
		if index := slices.IndexFunc(o.listings, func(listing *observedListing) bool { return listing.id == change.ID }); index >= 0 {
			o.observeChange(o.listings[index], &change.Listing)
		}
	}
	view := shard.Leader.State.GetView()
	o.wasTrading = !view.Settings.IsRequestBlocked(command.OperationBuy)
	for _, name := range append([]string{o.seller}, o.bidders...) {
		player, err := o.Layout.ParsePlayer(name)
		economytest.RequireNoError(o.T, err)
		o.wasRestricted[name] = view.Holdings.CheckRelease(player).Code != 0
	}
	o.wasRestricted[o.seller] = o.wasRestricted[o.seller] || view.Catalog.GetAsset(10).IsSoulbound
}

func (o *deadlineObserver) observeChange(listing *observedListing, change *market.Listing) {
	o.T.Helper()
	if change.HighestBid != listing.highestBid {
		economytest.RequireEqual(o.T, "a bid is accepted after the time has run out", listing.openDuration >= listing.duration && !o.isInGracePeriod(), false)
		listing.highestBid, listing.highestBidder = change.HighestBid, o.Layout.FormatPlayer(change.HighestBidder)
		listing.duration = max(listing.duration, min(listing.openDuration+observedExtension, listing.maxDuration))
	}
	if listing.maxClosesAt = max(listing.maxClosesAt, change.ClosesAt); change.State == market.StateOpen {
		return
	}
	listing.hasEnded = true
	if listing.openDuration < listing.duration || o.isInGracePeriod() || o.GetCellTime(economytest.SouthShard) < listing.maxClosesAt {
		o.T.Fatalf("listing %+v has ended early, at cell_time=%d and %v after a gap", listing, o.GetCellTime(economytest.SouthShard), o.openSinceGap)
	}
	expectedState := market.StateExpired
	if o.wasRestricted[o.seller] || o.wasRestricted[listing.highestBidder] {
		expectedState = market.StateCancelled
	} else if listing.highestBid > 0 {
		expectedState = market.StateSold
	}
	economytest.RequireEqual(o.T, fmt.Sprintf("final state of %+v", listing), change.State, expectedState)
}

// checkOpenListings runs when the south is up and idle.
func (o *deadlineObserver) checkOpenListings() {
	o.T.Helper()
	for _, listing := range o.listings {
		if listing.hasEnded {
			continue
		}
		if listing.openDuration >= listing.duration && !o.isInGracePeriod() {
			o.T.Fatalf("listing %+v is open although its time has run out, %v after a gap", listing, o.openSinceGap)
		}
		shown := o.GetListing(listing.id)
		economytest.RequireEqual(o.T, "suspended", shown.GetSuspended(), !o.wasTrading)
		// The sweep's next step can be 4 ms ahead.
		if closesAt := hlc.Timestamp(shown.GetClosesAt()); o.wasTrading && closesAt.Add(4*time.Millisecond) <= o.GetCellTime(economytest.SouthShard) {
			o.T.Fatalf("listing %+v shows closes_at=%d at cell_time=%d", listing, closesAt, o.GetCellTime(economytest.SouthShard))
		}
	}
}

// deadlineSchedule draws the faults, controls and requests of one run.
type deadlineSchedule struct {
	*deadlineObserver
	random *rand.Rand
	// restartSouth is nil while the south is up.
	restartSouth func()
	bidAmount    int64
}

func newDeadlineSchedule(t *testing.T, seed uint64) *deadlineSchedule {
	w := economytest.NewWorld(t, economytest.DefaultLayout, seed)
	o := &deadlineObserver{
		World: w, seller: w.AddPlayer(economytest.SouthShard, 1000), bidders: []string{w.AddPlayer(economytest.SouthShard, 900_000), w.AddPlayer(1, 900_000), w.AddPlayer(economytest.WestShard, 900_000)},
		lastEntryAt: w.Now, wasTrading: true, wasRestricted: map[string]bool{}, openSinceGap: documentedGracePeriod,
	}
	w.MintAsset(o.seller, "ore", 1000)
	w.ObserveEntry = o.observeEntry
	return &deadlineSchedule{deadlineObserver: o, random: rand.New(rand.NewPCG(seed, 11)), bidAmount: 10}
}

// SendWrite returns a zero result if the shard of player is down.
func (s *deadlineSchedule) sendWrite(player, format string, arguments ...any) command.Result {
	if s.restartSouth != nil && (player == s.seller || player == s.bidders[0] || player == "south:0") {
		return command.Result{}
	}
	key := s.QueueWrite(player, s.NewKey(), format, arguments...)
	s.RunUntilIdle()
	return s.Results[key]
}

func (s *deadlineSchedule) createListing() {
	listing, terms := &observedListing{isAuction: s.random.IntN(3) > 0, duration: time.Duration(1+s.random.IntN(25_000)) * time.Millisecond}, "unit_price: 5"
	if listing.maxDuration = listing.duration + observedMaxExtension; listing.isAuction {
		terms = fmt.Sprintf("auction {starting_bid: 10 extension_ms: %d max_extension_ms: %d}", observedExtension.Milliseconds(), observedMaxExtension.Milliseconds())
	}
	result := s.sendWrite(s.seller, "create_listing {item {asset: 'ore' quantity: 1} currency: 'gold' duration_ms: %d %s}", listing.duration.Milliseconds(), terms)
	if listing.id = result.GetCreatedID(); listing.id != 0 {
		s.listings = append(s.listings, listing)
	}
}

func (s *deadlineSchedule) placeBid() {
	if len(s.listings) == 0 {
		return
	}
	listing, bidder := s.listings[len(s.listings)-1-s.random.IntN(min(len(s.listings), 8))], s.bidders[s.random.IntN(len(s.bidders))]
	s.bidAmount++
	isRunning := bidder == s.bidders[0] && s.restartSouth == nil && listing.isAuction && !listing.hasEnded && s.wasTrading && !s.wasRestricted[s.seller] && !s.wasRestricted[bidder]
	if result := s.sendWrite(bidder, economytest.BidFormat, listing.id, s.bidAmount); isRunning {
		economytest.RequireEqual(s.T, "code of a local bid on a running auction", result.Code.String(), "ok")
	}
}

func (s *deadlineSchedule) changeRestriction() {
	isRestricted := s.random.IntN(3) == 0
	if players := append([]string{s.seller}, s.bidders...); s.random.IntN(4) > 0 {
		s.sendWrite(players[s.random.IntN(len(players))], "freeze_player {frozen: %t}", isRestricted)
	} else {
		s.sendWrite(economytest.Operator, economytest.UpdateCatalogFormat, economytest.FormatCatalogWithAsset("ore", fmt.Sprint("soulbound = ", isRestricted)))
	}
}

func (s *deadlineSchedule) changeLinks() {
	if s.RestoreLinks(); s.restartSouth != nil {
		s.IsolateRegion(economytest.SouthShard.Region(), true)
	}
	if s.random.IntN(2) == 0 {
		s.IsolateRegion(s.Layout.ListShards()[s.random.IntN(6)].Region(), s.random.IntN(2) == 0)
	}
}

func (s *deadlineSchedule) toggleSouth() {
	if s.restartSouth == nil {
		s.restartSouth = s.StopRegion(economytest.SouthShard.Region())
		return
	}
	s.restartSouth()
	s.restartSouth = nil
	s.changeLinks()
}

func (s *deadlineSchedule) runEvent(downtimeWeight int) {
	switch event := s.random.IntN(100); {
	case event < 15:
		s.createListing()
	case event < 45:
		s.placeBid()
	case event < 50:
		s.sendWrite([]string{economytest.Operator, "west:0", "south:0"}[s.random.IntN(3)], economytest.SwitchFormat, s.random.IntN(3) > 0)
	case event < 54:
		s.changeRestriction()
	case event < 58:
		s.changeLinks()
	case event < 60: // Another region's clocks step in either direction.
		s.CellTimeOffsets[s.random.IntN(2)] = time.Duration(s.random.IntN(60)-30) * time.Second
	case event < 61 && s.restartSouth != nil: // The south's step is part of its gap.
		s.CellTimeOffsets[economytest.SouthShard.Region()] += 5 * time.Second
	case event < 61+downtimeWeight, s.restartSouth != nil && event < 80:
		s.toggleSouth()
	}
}

func (s *deadlineSchedule) runStep(duration time.Duration) {
	if s.AdvanceWithEntries(duration); s.restartSouth == nil {
		s.checkOpenListings()
	}
}

// finishRun ends all faults, after which every listing must end.
func (s *deadlineSchedule) finishRun() {
	if s.restartSouth != nil {
		s.toggleSouth()
	}
	s.HealNetwork()
	s.sendWrite(economytest.Operator, economytest.SwitchFormat, true)
	s.RequireTradingEverywhere(true)
	for range 45 {
		s.runStep(time.Second)
	}
	for _, listing := range s.listings {
		economytest.RequireEqual(s.T, "a listing has never ended", s.GetListing(listing.id).GetState() == sunreachv1.ListingState_LISTING_STATE_OPEN, false)
	}
	s.CheckInvariants()
	s.CheckDrained()
}

func TestRandomFaultsGiveEveryListingExactlyItsOpenTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*deadlineSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			schedule := newDeadlineSchedule(t, seed)
			schedule.createListing()
			// Frequent downtimes renew one grace period for minutes.
			downtimeWeight := []int{1, 3, 12}[seed%3]
			for range 500 {
				schedule.runEvent(downtimeWeight)
				schedule.runStep(time.Duration(1+schedule.random.IntN(700)) * time.Millisecond)
			}
			schedule.finishRun()
		})
	}
}

var deadlineSeedCount = flag.Int("deadline-seeds", 12, "number of schedules of TestRandomFaultsGiveEveryListingExactlyItsOpenTime")
