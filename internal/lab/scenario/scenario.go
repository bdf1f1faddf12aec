// Package scenario defines, loads and validates benchmark scenarios. A scenario
// is data: a world, its population, the traffic and a timeline of faults.
//
// Every "at" is measured from the end of the warm-up. docs/scenario-files.md is the
// reference for the file format.
package scenario

import (
	"cmp"
	"math"
	"strconv"
	"time"
)

// FormatVersion is the version of the file format that this package reads.
const FormatVersion = 1

// Duration is a time.Duration that is written as a string, such as "1.5s".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// Scenario is one benchmark run.
type Scenario struct {
	FormatVersion int `toml:"format_version"`
	// Name is the built-in name, or the file name without its extension.
	Name string `toml:"-"`
	// Base names the built-in scenario or file whose keys this one overrides.
	Base        string   `toml:"base,omitempty"`
	Description string   `toml:"description"`
	Warmup      Duration `toml:"warmup"`
	// Duration is the measured time, which follows the warm-up.
	Duration Duration `toml:"duration"`
	// Scale multiplies players, listings and background rates; see ApplyScale.
	Scale float64 `toml:"scale"`
	// HasFaultExemptions exempts the first seconds of each fault of Faults and Chaos from the bystanders' latency.
	HasFaultExemptions bool `toml:"fault_exemptions"`

	World      World      `toml:"world"`
	Population Population `toml:"population"`
	Background Background `toml:"background"`
	ClosedLoop ClosedLoop `toml:"closed_loop"`
	Client     Client     `toml:"client"`
	Probes     Probes     `toml:"probes"`
	Chaos      Chaos      `toml:"chaos"`
	Stalls     Stalls     `toml:"stalls"`

	EventStreams EventStreams `toml:"event_streams"`
	Monitoring   Monitoring   `toml:"monitoring"`
	OpenDrops    OpenDrops    `toml:"open_drops"`

	Drops    []Drop    `toml:"drops,omitempty"`
	HotKeys  []HotKey  `toml:"hot_keys,omitempty"`
	Backlogs []Backlog `toml:"backlogs,omitempty"`
	Expiries []Expiry  `toml:"expiries,omitempty"`
	Replays  []Replay  `toml:"replays,omitempty"`
	Faults   []Fault   `toml:"faults,omitempty"`

	HeavyCallers []HeavyCaller `toml:"heavy_callers,omitempty"`
	Expansions   []Expansion   `toml:"expansions,omitempty"`
}

// World describes the regions and the links between them. For a running world,
// only the regions' names and weights and the round trips apply.
type World struct {
	NodesPerCell  int `toml:"nodes_per_cell"`
	ShardsPerCell int `toml:"shards_per_cell"`
	// CellsPerRegion applies to the regions without a CellCount. The default is 1.
	CellsPerRegion int `toml:"cells_per_region"`
	// NodeCPUs pins all nodes to these CPUs. Empty means no pinning.
	NodeCPUs []int `toml:"node_cpus,omitempty"`
	// GeneratorCoreCount, if positive, is the GOMAXPROCS of the load generator during the load.
	GeneratorCoreCount int      `toml:"generator_core_count"`
	Regions            []Region `toml:"regions"`
	// Links override the default round trips.
	Links []Link `toml:"links,omitempty"`
}

// Region is one region and its relative share of the players.
type Region struct {
	Name      string  `toml:"name"`
	Weight    float64 `toml:"weight"`
	CellCount int     `toml:"cell_count"`
	// NodeCoreCount, if positive, is the GOMAXPROCS of each of the region's nodes.
	NodeCoreCount int `toml:"node_core_count"`
	// CommitIntervalMilliseconds is the commit_interval_ms of each of the region's nodes.
	CommitIntervalMilliseconds float64 `toml:"commit_interval_ms"`
	// HistoryMebibytes is the ledger and keys that each of the region's nodes has at the start of a new world.
	HistoryMebibytes int `toml:"history_mib"`
	// ListingWeight, if positive, replaces Weight in the division of the seeded listings.
	ListingWeight float64 `toml:"listing_weight"`
}

// Link sets the conditions between two regions.
type Link struct {
	Regions []string `toml:"regions"`
	Conditions
}

// Conditions are the properties of a link. A zero RoundTrip keeps the default,
// and a zero BandwidthMbit is unlimited.
type Conditions struct {
	RoundTrip     Duration `toml:"round_trip"`
	Jitter        Duration `toml:"jitter"`
	LossShare     float64  `toml:"loss_share"`
	BandwidthMbit float64  `toml:"bandwidth_mbit"`
}

// Population is what exists before the warm-up.
type Population struct {
	PlayerCount int `toml:"player_count"`
	// ActivePlayerCount is the number of players that send background requests.
	ActivePlayerCount int   `toml:"active_player_count"`
	Balance           int64 `toml:"balance"`
	MeanStackCount    int   `toml:"mean_stack_count"`
	StackQuantity     int64 `toml:"stack_quantity"`
	ListingCount      int   `toml:"listing_count"`
	// AuctionShare is the share of listings, seeded or new, that are auctions.
	AuctionShare float64 `toml:"auction_share"`
	// ItemTypeCount is the least number of tradable stackable item types in the catalog.
	ItemTypeCount int `toml:"item_type_count"`
	// StackCountTailExponent is the Pareto exponent of the inventory sizes. Zero is uniform.
	StackCountTailExponent float64 `toml:"stack_count_tail_exponent"`
}

// Step is one interval of an arrival curve.
type Step struct {
	Duration Duration `toml:"duration"`
	// RelativeRate multiplies the traffic's rate during the step.
	RelativeRate float64 `toml:"relative_rate"`
}

// Background is the open-loop traffic that runs from the start of the warm-up
// to the end of the run.
type Background struct {
	WritesPerSecond float64 `toml:"writes_per_second"`
	ReadsPerWrite   float64 `toml:"reads_per_write"`
	// Curve starts at the end of the warm-up. Outside it, the relative rate is 1.
	Curve []Step `toml:"curve,omitempty"`
	// PlayerSkew and ItemSkew are Zipf exponents. Zero is uniform.
	PlayerSkew float64 `toml:"player_skew"`
	ItemSkew   float64 `toml:"item_skew"`
	// TransferCrossRegionShare applies to transfers and trades.
	TransferCrossRegionShare float64 `toml:"transfer_cross_region_share"`
	// MarketCrossRegionShare applies to buys and bids.
	MarketCrossRegionShare float64 `toml:"market_cross_region_share"`
	// RoamingShare of requests enter at a node outside the player's home region.
	RoamingShare float64 `toml:"roaming_share"`
	// UnfundedShare of writes come from players that own nothing.
	UnfundedShare float64 `toml:"unfunded_share"`
	// MaxPlayerWritesPerSecond, if positive, limits each player's writes, and its reads in proportion.
	MaxPlayerWritesPerSecond int `toml:"max_player_writes_per_second"`
	// A page size of zero is the node's default. ListPageSize is that of ledgers,
	// leaderboards, and a player's own listings and bids.
	SearchPageSize    int `toml:"search_page_size"`
	InventoryPageSize int `toml:"inventory_page_size"`
	ListPageSize      int `toml:"list_page_size"`
	// SearchedPurchaseShare of buys and bids select their listing from a search of their own.
	SearchedPurchaseShare float64 `toml:"searched_purchase_share"`
	// LongListingShare of new fixed-price listings last for hours instead of up to a minute.
	LongListingShare float64 `toml:"long_listing_share"`
	// OwnSearchShare of new listings are searched for at once, with their consistency token.
	OwnSearchShare float64  `toml:"own_search_share"`
	Writes         WriteMix `toml:"writes"`
	Reads          ReadMix  `toml:"reads"`
	Searches       Searches `toml:"searches"`
}

// Searches describes the background's searches. Each share is independent of the others.
type Searches struct {
	Subjects        SearchSubjectMix `toml:"subjects"`
	Types           SearchTypeMix    `toml:"types"`
	PriceRangeShare float64          `toml:"price_range_share"`
	// RegionShare of searches name a region, mostly the player's own.
	RegionShare float64 `toml:"region_share"`
	// AnyCurrencyShare of searches name no currency.
	AnyCurrencyShare float64 `toml:"any_currency_share"`
	// AnyOrderShare of searches have a uniformly random order. The others list
	// auctions by their close, and anything else by price.
	AnyOrderShare float64 `toml:"any_order_share"`
	// NextPageShare of pages are followed by a request for the next one.
	NextPageShare float64 `toml:"next_page_share"`
}

// SearchSubjectMix has the relative weight of each way to select item types.
type SearchSubjectMix struct {
	Item     float64 `toml:"item"`
	Items    float64 `toml:"items"`
	Name     float64 `toml:"name"`
	Category float64 `toml:"category"`
	All      float64 `toml:"all"`
}

// SearchTypeMix has the relative weight of each filter on the type of listing.
type SearchTypeMix struct {
	Any        float64 `toml:"any"`
	FixedPrice float64 `toml:"fixed_price"`
	Auction    float64 `toml:"auction"`
}

// EventStreams describes the streams that follow the active players' ledger entries.
type EventStreams struct {
	// PlayersPerStream is zero for no streams.
	PlayersPerStream int `toml:"players_per_stream"`
}

// OpenDrops describes drops that are open and have viewers for the whole measured time, and no buyers.
type OpenDrops struct {
	// Count drops are created in the regions in turn.
	Count int `toml:"count"`
	// ViewerCount and WatcherShare are those of Drop, for each drop.
	ViewerCount  int     `toml:"viewer_count"`
	WatcherShare float64 `toml:"watcher_share"`
}

// Monitoring has the intervals of the requests to each node's monitoring port. Zero sends none.
type Monitoring struct {
	// ScrapeInterval applies to /metrics.
	ScrapeInterval Duration `toml:"scrape_interval"`
	// ProbeInterval applies to each of /healthz and /readyz.
	ProbeInterval Duration `toml:"probe_interval"`
}

// WriteMix has the relative weight of each background write.
type WriteMix struct {
	Loot     float64 `toml:"loot"`
	Vendor   float64 `toml:"vendor"`
	Transfer float64 `toml:"transfer"`
	List     float64 `toml:"list"`
	Buy      float64 `toml:"buy"`
	Bid      float64 `toml:"bid"`
	Cancel   float64 `toml:"cancel"`
	// Most of the rest start a sequence of requests.
	Trade        float64 `toml:"trade"`
	UniqueItem   float64 `toml:"unique_item"`
	ItemUpdate   float64 `toml:"item_update"`
	Order        float64 `toml:"order"`
	Receipt      float64 `toml:"receipt"`
	Mail         float64 `toml:"mail"`
	Move         float64 `toml:"move"`
	Lease        float64 `toml:"lease"`
	Freeze       float64 `toml:"freeze"`
	Removal      float64 `toml:"removal"`
	Claim        float64 `toml:"claim"`
	Compensation float64 `toml:"compensation"`
	// These three go to every shard.
	Switch        float64 `toml:"switch"`
	CatalogUpdate float64 `toml:"catalog_update"`
	DropControl   float64 `toml:"drop_control"`
}

// ReadMix has the relative weight of each background read.
type ReadMix struct {
	Wallet       float64 `toml:"wallet"`
	Inventory    float64 `toml:"inventory"`
	Listing      float64 `toml:"listing"`
	Search       float64 `toml:"search"`
	PriceHistory float64 `toml:"price_history"`
	Leaderboard  float64 `toml:"leaderboard"`
	OwnListings  float64 `toml:"own_listings"`
	OwnBids      float64 `toml:"own_bids"`
	Ledger       float64 `toml:"ledger"`
	// Login reads every page of an inventory, and one page of the ledger.
	Login float64 `toml:"login"`
}

// ClosedLoop is saturating traffic: gold transfers between two players of one
// region, each sent when an earlier one completes.
type ClosedLoop struct {
	// InFlightCount is the number of concurrent transfers in each region.
	InFlightCount int     `toml:"in_flight_count"`
	PlayerSkew    float64 `toml:"player_skew"`
}

// Client describes the game servers. The shares apply to every write.
type Client struct {
	// CountPerRegion is the number of game servers. Zero gives a region one for each
	// PeakRequestsPerSecond of its peak rate.
	CountPerRegion        int      `toml:"count_per_region"`
	PeakRequestsPerSecond float64  `toml:"peak_requests_per_second"`
	SendWindow            Duration `toml:"send_window"`
	// DirectRequestsPerSecond is that of client.Options.
	DirectRequestsPerSecond int `toml:"direct_requests_per_second"`
	// LargestRegionCount, if positive, is the number of game servers in the region with the highest weight.
	LargestRegionCount int `toml:"largest_region_count"`
	// AttemptTimeout is zero for the client's default, as SendWindow is.
	AttemptTimeout Duration `toml:"attempt_timeout"`
	// HasSessions sends each player's requests through a client.Session of its own.
	HasSessions bool `toml:"sessions"`
	// Timeout covers all attempts of one request.
	Timeout Duration `toml:"timeout"`
	// MaxAttemptCount limits the attempts of one request. Zero is unlimited.
	MaxAttemptCount int `toml:"max_attempt_count"`
	// OpaqueKeyShare of keys are not UUIDv7.
	OpaqueKeyShare float64 `toml:"opaque_key_share"`
	// LostResponseShare of first responses are discarded, and the key is sent
	// again after AttemptTimeout.
	LostResponseShare float64 `toml:"lost_response_share"`
	// FanOutShare of keys are also sent to FanOutCount random nodes at once.
	FanOutShare float64 `toml:"fan_out_share"`
	FanOutCount int     `toml:"fan_out_count"`
	// LateDuplicateShare of keys are sent again after up to LateDuplicateDelay.
	LateDuplicateShare float64  `toml:"late_duplicate_share"`
	LateDuplicateDelay Duration `toml:"late_duplicate_delay"`
}

// Probes sets the rates of the requests that exist only to measure.
type Probes struct {
	// HotShardWritesPerSecond go to unrelated players on each hot key's shard.
	HotShardWritesPerSecond float64 `toml:"hot_shard_writes_per_second"`
	// FailoverWritesPerSecond go to each shard if the scenario has node faults.
	FailoverWritesPerSecond float64 `toml:"failover_writes_per_second"`
	// DeliveriesPerSecond are timed on each ordered pair of regions.
	DeliveriesPerSecond float64 `toml:"deliveries_per_second"`
	// ListingsPerSecond are created in each region, and searched for in the others.
	ListingsPerSecond float64 `toml:"listings_per_second"`
	// ScoresPerSecond are changed in each region, and awaited on the others' leaderboards.
	ScoresPerSecond float64 `toml:"scores_per_second"`
}

// Drop is a limited drop and its participants.
type Drop struct {
	At Duration `toml:"at"`
	// Curve gives the shape and duration of the participants' arrivals.
	Curve []Step `toml:"curve"`
	// Region owns the drop's definition. The default is the first region.
	Region           string `toml:"region"`
	Item             string `toml:"item"`
	Price            int64  `toml:"price"`
	ParticipantCount int    `toml:"participant_count"`
	StockCount       int    `toml:"stock_count"`
	AuctionCount     int    `toml:"auction_count"`
	BucketsPerRegion int    `toml:"buckets_per_region"`
	// IsDraw makes the participants enter a draw, which closes a second after Curve.
	IsDraw bool `toml:"draw"`
	// StockWeights divide the stock by region name. The default is the regions' weights.
	StockWeights map[string]uint32 `toml:"stock_weights,omitempty"`
	// ParticipantWeights divide the participants by region name. The default is the regions' weights.
	ParticipantWeights map[string]uint32 `toml:"participant_weights,omitempty"`
	// RegionParticipantCounts fix some regions' counts. The other participants
	// are divided among the other regions by weight.
	RegionParticipantCounts map[string]int `toml:"region_participant_counts,omitempty"`
	// UnfundedShare of participants own nothing.
	UnfundedShare float64 `toml:"unfunded_share"`
	// RoamingShare of participants enter at a node outside their home region.
	RoamingShare float64 `toml:"roaming_share"`
	// RepeatShare of participants send RepeatCount more requests, with new keys.
	RepeatShare float64 `toml:"repeat_share"`
	RepeatCount int     `toml:"repeat_count"`
	// ViewerCount players follow the drop from ViewerLead before At until the end of
	// Curve. WatcherShare of them watch it, and the others read it once a second.
	ViewerCount  int      `toml:"viewer_count"`
	ViewerLead   Duration `toml:"viewer_lead"`
	WatcherShare float64  `toml:"watcher_share"`
}

// HotKeyKind is what a hot key's requests do.
type HotKeyKind string

// The kinds of hot keys.
const (
	// HotAuction is rising bids on one listing, which closes before they end.
	HotAuction HotKeyKind = "auction"
	// HotListing is buys of one unit each of one fixed-price listing.
	HotListing HotKeyKind = "listing"
	// HotPlayer is transfers, half into and half out of one account.
	HotPlayer HotKeyKind = "player"
	// HotOrderBook is resting orders, their cancellations and immediate orders on one book.
	HotOrderBook HotKeyKind = "order_book"
)

// HotKey is a high request rate on one listing, player or order book.
type HotKey struct {
	Kind              HotKeyKind `toml:"kind"`
	At                Duration   `toml:"at"`
	RequestsPerSecond float64    `toml:"requests_per_second"`
	Curve             []Step     `toml:"curve"`
	// Region and ShardIndex place the key. The default region is the first.
	Region     string `toml:"region"`
	ShardIndex int    `toml:"shard_index"`
	// CrossRegionShare of the bidders, buyers or counterparties are in other regions.
	CrossRegionShare float64 `toml:"cross_region_share"`
	// MaxAttemptCount overrides the client's setting for these requests.
	MaxAttemptCount int `toml:"max_attempt_count"`
	// RestingOrderCount orders are on a HotOrderBook before the run, at prices that it does not reach.
	RestingOrderCount int `toml:"resting_order_count,omitzero"`
}

// Backlog is a volume of transfers from one region to another. A fault cuts the
// link meanwhile, and the drain is timed from the next heal of that link.
type Backlog struct {
	At            Duration `toml:"at"`
	Duration      Duration `toml:"duration"`
	Source        string   `toml:"source"`
	Destination   string   `toml:"destination"`
	TransferCount int      `toml:"transfer_count"`
	// RecipientCount limits the number of receiving accounts. Zero is all players.
	RecipientCount int `toml:"recipient_count"`
}

// Expiry is a set of listings that all end at one time. They are created from
// the start of the warm-up, and each auction among them gets a bid.
type Expiry struct {
	At           Duration `toml:"at"`
	ListingCount int      `toml:"listing_count"`
	AuctionShare float64  `toml:"auction_share"`
}

// Replay is a game server that grants loot with keys derived from its events,
// crashes with requests in flight, and then replays every event.
type Replay struct {
	// At is the time of the crash. The events start with the warm-up.
	At              Duration `toml:"at"`
	Region          string   `toml:"region"`
	EventsPerSecond float64  `toml:"events_per_second"`
	// Duration is the time that the replay takes.
	Duration Duration `toml:"duration"`
}

// GetCurveDuration returns the sum of the steps' durations.
func GetCurveDuration(curve []Step) time.Duration {
	var total time.Duration
	for _, step := range curve {
		total += step.Duration.Duration
	}
	return total
}

// ApplyScale multiplies the players, listings and background rates by Scale,
// and then sets Scale to 1.
func (s *Scenario) ApplyScale() {
	scaleCount := func(count int) int { return int(float64(count)*s.Scale + 0.5) }
	s.Population.PlayerCount = scaleCount(s.Population.PlayerCount)
	s.Population.ActivePlayerCount = scaleCount(s.Population.ActivePlayerCount)
	s.Population.ListingCount = scaleCount(s.Population.ListingCount)
	s.Background.WritesPerSecond *= s.Scale
	s.Scale = 1
}

// ScaleEvents multiplies what Scale leaves alone by factor: participants, viewers, hot
// rates, backlogs, expiries, replayed events, heavy callers and the probes.
func (s *Scenario) ScaleEvents(factor float64) {
	scaleCount := func(count *int) { *count = max(int(float64(*count)*factor), 1) }
	for index := range s.Drops {
		scaleCount(&s.Drops[index].ParticipantCount)
		s.Drops[index].ViewerCount = int(float64(s.Drops[index].ViewerCount) * factor)
	}
	s.OpenDrops.ViewerCount = int(float64(s.OpenDrops.ViewerCount) * factor)
	for index := range s.HotKeys {
		s.HotKeys[index].RequestsPerSecond *= factor
		s.HotKeys[index].RestingOrderCount = int(float64(s.HotKeys[index].RestingOrderCount) * factor)
	}
	for index := range s.Backlogs {
		scaleCount(&s.Backlogs[index].TransferCount)
	}
	for index := range s.Expiries {
		scaleCount(&s.Expiries[index].ListingCount)
	}
	for index := range s.Replays {
		s.Replays[index].EventsPerSecond *= factor
	}
	for index := range s.HeavyCallers {
		scaleCount(&s.HeavyCallers[index].RequestCount)
	}
	// Probes shrink less, so that their figures keep enough samples.
	probeFactor := math.Sqrt(factor)
	s.Probes.HotShardWritesPerSecond *= probeFactor
	s.Probes.FailoverWritesPerSecond *= probeFactor
	s.Probes.DeliveriesPerSecond *= probeFactor
	s.Probes.ListingsPerSecond *= probeFactor
	s.Probes.ScoresPerSecond *= probeFactor
}

// GetEventStart returns the time of the first drop, hot key, backlog, expiry,
// crash, fault, heavy caller or change of the background rate. hasEvent is false without any.
func (s *Scenario) GetEventStart() (start time.Duration, hasEvent bool) {
	include := func(at time.Duration) {
		if !hasEvent || at < start {
			start, hasEvent = at, true
		}
	}
	for _, drop := range s.Drops {
		include(drop.At.Duration - drop.ViewerLead.Duration)
	}
	for _, hotKey := range s.HotKeys {
		include(hotKey.At.Duration)
	}
	for _, backlog := range s.Backlogs {
		include(backlog.At.Duration)
	}
	for _, expiry := range s.Expiries {
		include(expiry.At.Duration)
	}
	for _, replay := range s.Replays {
		include(replay.At.Duration)
	}
	for _, fault := range s.Faults {
		include(fault.At.Duration)
	}
	for _, caller := range s.HeavyCallers {
		include(caller.At.Duration)
	}
	for _, expansion := range s.Expansions {
		include(expansion.At.Duration)
	}
	if len(s.Chaos.Kinds) > 0 {
		include(s.Chaos.At.Duration)
	}
	if s.Stalls.IsEnabled() {
		include(s.Stalls.At.Duration)
	}
	for index, step := range s.Background.Curve {
		if step.RelativeRate != 1 {
			include(GetCurveDuration(s.Background.Curve[:index]))
		}
	}
	return start, hasEvent
}

// GetDisturbanceEnd returns the time by which every fault and every step of the background above
// its normal rate has ended. hasDisturbance is false without any, and if one lasts until the run ends.
func (s *Scenario) GetDisturbanceEnd() (end time.Duration, hasDisturbance bool) {
	for _, fault := range s.Faults {
		end = max(end, fault.At.Duration+cmp.Or(fault.Duration.Duration, s.Duration.Duration))
	}
	for index, step := range s.Background.Curve {
		if step.RelativeRate > 1 {
			end = max(end, GetCurveDuration(s.Background.Curve[:index+1]))
		}
	}
	return end, end > 0 && end < s.Duration.Duration && len(s.Chaos.Kinds) == 0 && !s.Stalls.IsEnabled()
}

// ListHotKeyNames returns the names by which faults and reports refer to the
// drops and then the hot keys: "drops.INDEX" and "hot_keys.INDEX".
func (s *Scenario) ListHotKeyNames() []string {
	var names []string
	for index := range s.Drops {
		names = append(names, "drops."+strconv.Itoa(index))
	}
	for index := range s.HotKeys {
		names = append(names, "hot_keys."+strconv.Itoa(index))
	}
	return names
}

// ListWeights returns the weights in the order of the fields.
func (m WriteMix) ListWeights() []float64 {
	return []float64{
		m.Loot, m.Vendor, m.Transfer, m.List, m.Buy, m.Bid, m.Cancel, m.Trade, m.UniqueItem, m.Lease, m.Freeze, m.Removal,
		m.Claim, m.Compensation, m.Switch, m.CatalogUpdate, m.DropControl, m.ItemUpdate, m.Order, m.Receipt, m.Mail, m.Move,
	}
}

// ListWeights returns the weights in the order of the fields.
func (m ReadMix) ListWeights() []float64 {
	return []float64{m.Wallet, m.Inventory, m.Listing, m.Search, m.PriceHistory, m.Leaderboard, m.OwnListings, m.OwnBids, m.Ledger, m.Login}
}

// ListWeights returns the weights in the order of the fields.
func (m SearchSubjectMix) ListWeights() []float64 {
	return []float64{m.Item, m.Items, m.Name, m.Category, m.All}
}

// ListWeights returns the weights in the order of the fields.
func (m SearchTypeMix) ListWeights() []float64 { return []float64{m.Any, m.FixedPrice, m.Auction} }
