package load

import (
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/measure"
)

const (
	searchPollInterval      = 20 * time.Millisecond
	leaderboardPollInterval = 100 * time.Millisecond
	maxSearchPageSize       = 200
	// lagTimeout is the lag that counts as infinite.
	lagTimeout = 30 * time.Second
	// probeListingPrice is above what any buyer pays, so that probe listings stay open.
	probeListingPrice = 100 * maxListingPrice
)

// addSearchProbe times listings that each have a price of their own.
func (p *plan) addSearchProbe(source topology.RegionID, destinations []topology.RegionID) {
	arrivals := newConstantSchedule(0, p.scenario.Duration.Duration, p.scenario.Probes.ListingsPerSecond)
	item := p.itemNames[len(p.itemNames)-1]
	var sellers []topology.PlayerID
	for index := range p.layout[source].ShardCount {
		sellers = append(sellers, p.addShardPlayers(topology.NewShardID(source, index), 1, func() *sunreachv1.WriteRequest {
			return newMint("import", append(newAmounts(currency, hotBalance), newAmounts(item, int64(arrivals.getCount())+1)...))
		})...)
	}
	getSeller := func(index int) topology.PlayerID { return sellers[index%len(sellers)] }
	p.addVisibilityProbe(visibilityProbe{
		source: source, destinations: destinations, arrivals: arrivals,
		firstPollDelay: searchPollInterval, pollInterval: searchPollInterval, backsOff: true, timeout: lagTimeout,
		newWrite: func(w *worker, index int) *request {
			terms := listingTerms{item: item, quantity: 1, price: probeListingPrice + int64(index), duration: w.drawLongDuration()}
			return &request{player: getSeller(index), write: newCreateListing(terms), isRequired: true}
		},
		newRead: func(index int) *request {
			price := probeListingPrice + int64(index)
			return &request{player: getSeller(index), read: newSearch(&sunreachv1.SearchListingsRequest{
				Assets: []string{item}, Currency: currency, Region: p.layout[source].Name,
				MinUnitPrice: price, MaxUnitPrice: price, PageSize: maxSearchPageSize,
			})}
		},
		// An earlier run's listing has the same price, and another seller.
		isVisible: func(index int, response *sunreachv1.ReadResponse) bool {
			seller := p.layout.FormatPlayer(getSeller(index))
			return slices.ContainsFunc(response.GetListingPage().GetListings(), func(listing *sunreachv1.Listing) bool {
				return listing.GetSeller() == seller
			})
		},
		record: func(w *worker, _ int, timing sample) { w.recordLag(measure.SearchLag, source, timing) },
	})
}

// addLeaderboardProbe times grants of a currency that no other traffic uses, if the catalog has one.
func (p *plan) addLeaderboardProbe(source topology.RegionID, destinations []topology.RegionID) {
	currencies := slices.DeleteFunc(p.listTradableAssets(catalog.KindCurrency), func(asset catalog.Asset) bool { return asset.Name == currency })
	if len(currencies) == 0 {
		return
	}
	// A later run has a higher first account, so its player outranks those of earlier runs.
	const accountToScoreShift = 18
	asset, firstScore := currencies[0].Name, int64(p.firstAccount>>accountToScoreShift)
	player := p.addShardPlayers(topology.NewShardID(source, 0), 1, func() *sunreachv1.WriteRequest {
		return newMint("import", newAmounts(asset, firstScore))
	})[0]
	playerName := p.layout.FormatPlayer(player)
	p.addVisibilityProbe(visibilityProbe{
		source: source, destinations: destinations,
		arrivals:       newConstantSchedule(0, p.scenario.Duration.Duration, p.scenario.Probes.ScoresPerSecond),
		firstPollDelay: leaderboardPollInterval, pollInterval: leaderboardPollInterval, backsOff: true, timeout: lagTimeout,
		newWrite: func(*worker, int) *request {
			return &request{player: player, write: newMint("probe", newAmounts(asset, 1)), isRequired: true}
		},
		newRead: func(int) *request {
			return &request{player: player, read: newGetLeaderboard(&sunreachv1.GetLeaderboardRequest{
				Kind: "richest", Currency: asset, Limit: topology.MaxRegionCount,
			})}
		},
		isVisible: func(index int, response *sunreachv1.ReadResponse) bool {
			return slices.ContainsFunc(response.GetLeaderboard().GetEntries(), func(entry *sunreachv1.LeaderboardEntry) bool {
				return entry.GetPlayer() == playerName && entry.GetScore() > firstScore+int64(index)
			})
		},
		record: func(w *worker, _ int, timing sample) { w.recordLag(measure.LeaderboardLag, source, timing) },
	})
}

// recordLag records the staleness of data from source, if the link was connected.
func (w *worker) recordLag(kind measure.LatencyKind, source topology.RegionID, timing sample) {
	if w.timeline.GetLinkState(w.region, source, timing.scheduled, timing.completed) != measure.LinkDisturbed {
		w.measurements.RecordLatency(kind, 0, timing.scheduled, timing.getLatencyFrom(timing.scheduled))
	}
}
