package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// The limits of a scenario, which are far above the full scale.
const (
	maxCount  = 1_000_000_000
	maxRate   = 100_000_000
	maxAmount = 1_000_000_000_000
	maxSkew   = 4
	// maxItemTypeCount leaves room for the sample catalog's other assets.
	maxItemTypeCount = catalog.MaxAssetCount - 1000
	maxDuration      = 7 * 24 * time.Hour
)

// validator collects one error for each invalid key.
type validator struct {
	scenario *Scenario
	errors   []error
}

// Validate returns an error that names every invalid key and its value.
func (s *Scenario) Validate() error {
	v := &validator{scenario: s}
	checkRange(v, "format_version", s.FormatVersion, FormatVersion, FormatVersion)
	checkRange(v, "warmup", s.Warmup.Duration, 0, maxDuration)
	checkRange(v, "duration", s.Duration.Duration, time.Second, maxDuration)
	checkRange(v, "scale", s.Scale, 1e-6, 100)
	v.checkWorld()
	v.checkPopulation()
	v.checkBackground()
	v.checkClient()
	v.checkChaos()
	v.checkStalls()
	v.checkObservers()
	checkEach("drops", s.Drops, v.checkDrop)
	checkEach("hot_keys", s.HotKeys, v.checkHotKey)
	checkEach("backlogs", s.Backlogs, v.checkBacklog)
	checkEach("expiries", s.Expiries, v.checkExpiry)
	checkEach("replays", s.Replays, v.checkReplay)
	checkEach("heavy_callers", s.HeavyCallers, v.checkHeavyCaller)
	checkEach("expansions", s.Expansions, v.checkExpansion)
	checkEach("faults", s.Faults, v.checkFault)
	return errors.Join(v.errors...)
}

func (v *validator) addError(format string, arguments ...any) {
	v.errors = append(v.errors, fmt.Errorf(format, arguments...))
}

func checkEach[T any](key string, elements []T, check func(prefix string, element T)) {
	for index, element := range elements {
		check(key+"."+strconv.Itoa(index)+".", element)
	}
}

// checkRange also rejects NaN, for which both comparisons are false.
func checkRange[T ~int | ~int64 | ~float64](v *validator, key string, value, minimum, maximum T) {
	if isInRange := value >= minimum && value <= maximum; !isInRange {
		v.addError("%s=%v must be between %v and %v", key, value, minimum, maximum)
	}
}

func (v *validator) checkShare(key string, share float64) { checkRange(v, key, share, 0, 1) }

// checkInterval requires that an event lies within the measured time.
func (v *validator) checkInterval(prefix string, at Duration, duration time.Duration) {
	checkRange(v, prefix+"at", at.Duration, 0, v.scenario.Duration.Duration)
	if end := at.Duration + duration; duration > 0 && end > v.scenario.Duration.Duration {
		v.addError("%sat=%v plus its duration %v is after the scenario's duration=%v", prefix, at, duration, v.scenario.Duration)
	}
}

func (v *validator) checkRegion(key, name string) {
	if !slices.ContainsFunc(v.scenario.World.Regions, func(region Region) bool { return region.Name == name }) {
		v.addError("%s=%q is not in world.regions", key, name)
	}
}

func (v *validator) checkOptionalRegion(key, name string) {
	if name != "" {
		v.checkRegion(key, name)
	}
}

func (v *validator) checkLink(key string, names []string) {
	if len(names) != 2 || names[0] == names[1] {
		v.addError("%s=%q must name two different regions", key, names)
	}
	for _, name := range names {
		v.checkRegion(key, name)
	}
}

func (v *validator) checkConditions(prefix string, conditions Conditions) {
	checkRange(v, prefix+"round_trip", conditions.RoundTrip.Duration, 0, time.Minute)
	checkRange(v, prefix+"jitter", conditions.Jitter.Duration, 0, time.Minute)
	v.checkShare(prefix+"loss_share", conditions.LossShare)
	checkRange(v, prefix+"bandwidth_mbit", conditions.BandwidthMbit, 0, maxRate)
}

func (v *validator) checkSteps(key string, curve []Step) {
	checkEach(key, curve, func(prefix string, step Step) {
		checkRange(v, prefix+"duration", step.Duration.Duration, time.Millisecond, maxDuration)
		checkRange(v, prefix+"relative_rate", step.RelativeRate, 0, maxRate)
	})
}

// checkEventCurve checks the arrivals of a drop or hot key.
func (v *validator) checkEventCurve(prefix string, at Duration, curve []Step) {
	v.checkSteps(prefix+"curve", curve)
	v.checkInterval(prefix, at, GetCurveDuration(curve))
	if !slices.ContainsFunc(curve, func(step Step) bool { return step.RelativeRate > 0 }) {
		v.addError("%scurve=%v must have a step with a positive relative_rate", prefix, curve)
	}
}

func (v *validator) checkWorld() {
	world := v.scenario.World
	if world.NodesPerCell != 3 && world.NodesPerCell != 5 {
		v.addError("world.nodes_per_cell=%d must be 3 or 5", world.NodesPerCell)
	}
	checkRange(v, "world.shards_per_cell", world.ShardsPerCell, 1, topology.MaxShardsPerRegion)
	checkRange(v, "world.cells_per_region", world.CellsPerRegion, 0, topology.MaxShardsPerRegion)
	checkRange(v, "the length of world.regions", len(world.Regions), 1, topology.MaxRegionCount)
	checkRange(v, "world.generator_core_count", world.GeneratorCoreCount, 0, 1024)
	for _, cpu := range world.NodeCPUs {
		checkRange(v, "world.node_cpus", cpu, 0, 1023)
	}
	names := map[string]bool{}
	checkEach("world.regions", world.Regions, func(prefix string, region Region) {
		if region.Name == "" || names[region.Name] {
			v.addError("%sname=%q must be non-empty and unique", prefix, region.Name)
		}
		names[region.Name] = true
		checkRange(v, prefix+"weight", region.Weight, 1e-6, maxCount)
		checkRange(v, prefix+"listing_weight", region.ListingWeight, 0, maxCount)
		checkRange(v, prefix+"history_mib", region.HistoryMebibytes, 0, 1<<20)
		checkRange(v, prefix+"node_core_count", region.NodeCoreCount, 0, 1024)
		if region.CommitIntervalMilliseconds != 0 {
			checkRange(v, prefix+"commit_interval_ms", region.CommitIntervalMilliseconds, 1, 50)
		}
		checkRange(v, prefix+"cell_count", region.CellCount, 0, topology.MaxShardsPerRegion)
	})
	checkEach("world.links", world.Links, func(prefix string, link Link) {
		v.checkLink(prefix+"regions", link.Regions)
		v.checkConditions(prefix, link.Conditions)
	})
}

func (v *validator) checkPopulation() {
	population := v.scenario.Population
	checkRange(v, "population.player_count", population.PlayerCount, 1, maxCount)
	checkRange(v, "population.active_player_count", population.ActivePlayerCount, 1, maxCount)
	checkRange(v, "population.balance", population.Balance, 1, maxAmount)
	checkRange(v, "population.mean_stack_count", population.MeanStackCount, 0, 10_000)
	checkRange(v, "population.stack_quantity", population.StackQuantity, 1, maxAmount)
	checkRange(v, "population.listing_count", population.ListingCount, 0, maxCount)
	v.checkShare("population.auction_share", population.AuctionShare)
	checkRange(v, "population.item_type_count", population.ItemTypeCount, 0, maxItemTypeCount)
	if population.StackCountTailExponent != 0 {
		checkRange(v, "population.stack_count_tail_exponent", population.StackCountTailExponent, 1.1, 10)
	}
}

func (v *validator) checkBackground() {
	background := v.scenario.Background
	checkRange(v, "background.writes_per_second", background.WritesPerSecond, 0, maxRate)
	checkRange(v, "background.reads_per_write", background.ReadsPerWrite, 0, 1000)
	v.checkSteps("background.curve", background.Curve)
	checkRange(v, "the duration of background.curve", GetCurveDuration(background.Curve), 0, v.scenario.Duration.Duration)
	checkRange(v, "background.player_skew", background.PlayerSkew, 0, maxSkew)
	checkRange(v, "background.item_skew", background.ItemSkew, 0, maxSkew)
	v.checkShare("background.transfer_cross_region_share", background.TransferCrossRegionShare)
	v.checkShare("background.market_cross_region_share", background.MarketCrossRegionShare)
	v.checkShare("background.roaming_share", background.RoamingShare)
	v.checkShare("background.unfunded_share", background.UnfundedShare)
	checkRange(v, "background.search_page_size", background.SearchPageSize, 0, 200)
	checkRange(v, "background.inventory_page_size", background.InventoryPageSize, 0, 10_000)
	checkRange(v, "background.list_page_size", background.ListPageSize, 0, 100)
	v.checkShare("background.searched_purchase_share", background.SearchedPurchaseShare)
	v.checkShare("background.long_listing_share", background.LongListingShare)
	v.checkPlayerLimit()
	v.checkSearches()
	v.checkShare("background.own_search_share", background.OwnSearchShare)
	v.checkMix("background.writes", background.Writes)
	v.checkMix("background.reads", background.Reads)
	checkRange(v, "closed_loop.in_flight_count", v.scenario.ClosedLoop.InFlightCount, 0, 1_000_000)
	checkRange(v, "closed_loop.player_skew", v.scenario.ClosedLoop.PlayerSkew, 0, maxSkew)
}

// checkPlayerLimit requires enough active players to find one below its limit in a few draws.
func (v *validator) checkPlayerLimit() {
	background := v.scenario.Background
	limit := background.MaxPlayerWritesPerSecond
	if limit == 0 {
		return
	}
	checkRange(v, "background.max_player_writes_per_second", limit, 2, maxRate)
	if background.RoamingShare > 0 || background.UnfundedShare > 0 {
		v.addError("background.roaming_share=%v and background.unfunded_share=%v must be 0, because max_player_writes_per_second=%d",
			background.RoamingShare, background.UnfundedShare, limit)
	}
	const minCapacityRatio = 4
	peakRate, playerCount := background.WritesPerSecond, v.scenario.Population.ActivePlayerCount
	for _, step := range background.Curve {
		peakRate = max(peakRate, background.WritesPerSecond*step.RelativeRate)
	}
	if float64(limit-1)*float64(playerCount) < minCapacityRatio*peakRate {
		v.addError("population.active_player_count=%d at background.max_player_writes_per_second=%d must allow %d times the peak of %v writes/s",
			playerCount, limit, minCapacityRatio, peakRate)
	}
}

func (v *validator) checkSearches() {
	const prefix = "background.searches."
	searches := v.scenario.Background.Searches
	v.checkMix(prefix+"subjects", searches.Subjects)
	v.checkMix(prefix+"types", searches.Types)
	v.checkShare(prefix+"price_range_share", searches.PriceRangeShare)
	v.checkShare(prefix+"region_share", searches.RegionShare)
	v.checkShare(prefix+"any_currency_share", searches.AnyCurrencyShare)
	v.checkShare(prefix+"any_order_share", searches.AnyOrderShare)
	checkRange(v, prefix+"next_page_share", searches.NextPageShare, 0, 0.9)
}

func (v *validator) checkObservers() {
	checkRange(v, "event_streams.players_per_stream", v.scenario.EventStreams.PlayersPerStream, 0, 20_000)
	checkRange(v, "open_drops.count", v.scenario.OpenDrops.Count, 0, 1000)
	checkRange(v, "open_drops.viewer_count", v.scenario.OpenDrops.ViewerCount, 0, maxCount)
	v.checkShare("open_drops.watcher_share", v.scenario.OpenDrops.WatcherShare)
	checkRange(v, "monitoring.scrape_interval", v.scenario.Monitoring.ScrapeInterval.Duration, 0, time.Hour)
	checkRange(v, "monitoring.probe_interval", v.scenario.Monitoring.ProbeInterval.Duration, 0, time.Hour)
}

func (v *validator) checkMix(key string, mix interface{ ListWeights() []float64 }) {
	weights := mix.ListWeights()
	isValid := slices.Max(weights) > 0 && slices.Max(weights) <= maxCount && slices.Min(weights) >= 0
	if !isValid {
		v.addError("%s=%+v must have weights between 0 and %d, and a positive one", key, mix, maxCount)
	}
}

func (v *validator) checkClient() {
	client := v.scenario.Client
	checkRange(v, "client.count_per_region", client.CountPerRegion, 0, 1000)
	checkRange(v, "client.largest_region_count", client.LargestRegionCount, 0, 1000)
	checkRange(v, "client.peak_requests_per_second", client.PeakRequestsPerSecond, 100, maxRate)
	checkRange(v, "client.direct_requests_per_second", client.DirectRequestsPerSecond, 0, maxRate)
	checkRange(v, "client.send_window", client.SendWindow.Duration, 0, time.Second)
	checkRange(v, "client.attempt_timeout", client.AttemptTimeout.Duration, 0, time.Hour)
	if client.AttemptTimeout.Duration == 0 && client.LostResponseShare > 0 {
		v.addError("client.attempt_timeout=%v must be positive, because client.lost_response_share=%v", client.AttemptTimeout, client.LostResponseShare)
	}
	checkRange(v, "client.timeout", client.Timeout.Duration, time.Millisecond, time.Hour)
	checkRange(v, "client.max_attempt_count", client.MaxAttemptCount, 0, maxCount)
	v.checkShare("client.opaque_key_share", client.OpaqueKeyShare)
	v.checkShare("client.lost_response_share", client.LostResponseShare)
	v.checkShare("client.fan_out_share", client.FanOutShare)
	checkRange(v, "client.fan_out_count", client.FanOutCount, 0, 100)
	v.checkShare("client.late_duplicate_share", client.LateDuplicateShare)
	checkRange(v, "client.late_duplicate_delay", client.LateDuplicateDelay.Duration, 0, maxDuration)
	probes := v.scenario.Probes
	checkRange(v, "probes.hot_shard_writes_per_second", probes.HotShardWritesPerSecond, 0, maxRate)
	checkRange(v, "probes.failover_writes_per_second", probes.FailoverWritesPerSecond, 0, maxRate)
	checkRange(v, "probes.deliveries_per_second", probes.DeliveriesPerSecond, 0, 1000)
	checkRange(v, "probes.listings_per_second", probes.ListingsPerSecond, 0, 1000)
	checkRange(v, "probes.scores_per_second", probes.ScoresPerSecond, 0, 1000)
}

func (v *validator) checkDrop(prefix string, drop Drop) {
	v.checkEventCurve(prefix, drop.At, drop.Curve)
	v.checkOptionalRegion(prefix+"region", drop.Region)
	checkRange(v, prefix+"price", drop.Price, 0, maxAmount)
	checkRange(v, prefix+"participant_count", drop.ParticipantCount, 1, maxCount)
	checkRange(v, prefix+"stock_count", drop.StockCount, 0, maxCount)
	checkRange(v, prefix+"auction_count", drop.AuctionCount, 0, maxCount)
	checkRange(v, prefix+"stock_count plus auction_count", drop.StockCount+drop.AuctionCount, 1, maxCount)
	checkRange(v, prefix+"buckets_per_region", drop.BucketsPerRegion, 0, topology.MaxShardsPerRegion)
	for _, name := range slices.Sorted(maps.Keys(drop.StockWeights)) {
		v.checkRegion(prefix+"stock_weights", name)
	}
	for _, name := range slices.Sorted(maps.Keys(drop.ParticipantWeights)) {
		v.checkRegion(prefix+"participant_weights", name)
		checkRange(v, prefix+"participant_weights."+name, int64(drop.ParticipantWeights[name]), 1, maxCount)
	}
	if count := len(drop.ParticipantWeights); count > 0 && count != len(v.scenario.World.Regions) {
		v.addError("%sparticipant_weights=%v must name every region", prefix, drop.ParticipantWeights)
	}
	if drop.IsDraw && (drop.AuctionCount > 0 || len(drop.StockWeights) > 0) {
		v.addError("%sdraw=true excludes auction_count=%d and stock_weights=%v", prefix, drop.AuctionCount, drop.StockWeights)
	}
	checkRange(v, prefix+"viewer_count", drop.ViewerCount, 0, maxCount)
	checkRange(v, prefix+"viewer_lead", drop.ViewerLead.Duration, 0, max(drop.At.Duration, 0))
	v.checkShare(prefix+"watcher_share", drop.WatcherShare)
	remainingCount := drop.ParticipantCount
	for _, name := range slices.Sorted(maps.Keys(drop.RegionParticipantCounts)) {
		v.checkRegion(prefix+"region_participant_counts", name)
		checkRange(v, prefix+"region_participant_counts."+name, drop.RegionParticipantCounts[name], 0, remainingCount)
		remainingCount -= drop.RegionParticipantCounts[name]
	}
	if remainingCount > 0 && len(drop.RegionParticipantCounts) >= len(v.scenario.World.Regions) {
		v.addError("%sregion_participant_counts=%v must sum to participant_count=%d",
			prefix, drop.RegionParticipantCounts, drop.ParticipantCount)
	}
	v.checkShare(prefix+"unfunded_share", drop.UnfundedShare)
	v.checkShare(prefix+"roaming_share", drop.RoamingShare)
	v.checkShare(prefix+"repeat_share", drop.RepeatShare)
	checkRange(v, prefix+"repeat_count", drop.RepeatCount, 0, 100)
}

func (v *validator) checkHotKey(prefix string, hotKey HotKey) {
	if kinds := []HotKeyKind{HotAuction, HotListing, HotPlayer, HotOrderBook}; !slices.Contains(kinds, hotKey.Kind) {
		v.addError("%skind=%q must be one of %v", prefix, hotKey.Kind, kinds)
	}
	v.checkEventCurve(prefix, hotKey.At, hotKey.Curve)
	checkRange(v, prefix+"requests_per_second", hotKey.RequestsPerSecond, 1, maxRate)
	v.checkOptionalRegion(prefix+"region", hotKey.Region)
	checkRange(v, prefix+"shard_index", hotKey.ShardIndex, 0, topology.MaxShardsPerRegion-1)
	v.checkShare(prefix+"cross_region_share", hotKey.CrossRegionShare)
	if checkRange(v, prefix+"resting_order_count", hotKey.RestingOrderCount, 0, maxCount); hotKey.RestingOrderCount > 0 && hotKey.Kind != HotOrderBook {
		v.addError("%sresting_order_count=%d needs kind=%q", prefix, hotKey.RestingOrderCount, HotOrderBook)
	}
	checkRange(v, prefix+"max_attempt_count", hotKey.MaxAttemptCount, 0, maxCount)
}

func (v *validator) checkBacklog(prefix string, backlog Backlog) {
	v.checkInterval(prefix, backlog.At, backlog.Duration.Duration)
	checkRange(v, prefix+"duration", backlog.Duration.Duration, time.Millisecond, maxDuration)
	v.checkLink(prefix+"source and destination", []string{backlog.Source, backlog.Destination})
	checkRange(v, prefix+"transfer_count", backlog.TransferCount, 1, maxCount)
	checkRange(v, prefix+"recipient_count", backlog.RecipientCount, 0, maxCount)
}

func (v *validator) checkExpiry(prefix string, expiry Expiry) {
	v.checkInterval(prefix, expiry.At, 0)
	checkRange(v, prefix+"at plus warmup", expiry.At.Duration+v.scenario.Warmup.Duration, 2*time.Second, maxDuration)
	checkRange(v, prefix+"listing_count", expiry.ListingCount, 1, maxCount)
	v.checkShare(prefix+"auction_share", expiry.AuctionShare)
}

func (v *validator) checkReplay(prefix string, replay Replay) {
	v.checkInterval(prefix, replay.At, replay.Duration.Duration)
	checkRange(v, prefix+"duration", replay.Duration.Duration, time.Millisecond, maxDuration)
	v.checkOptionalRegion(prefix+"region", replay.Region)
	checkRange(v, prefix+"events_per_second", replay.EventsPerSecond, 1, maxRate)
}

func (v *validator) checkFaultKind(key string, kind FaultKind) {
	if kinds := slices.Concat(nodeFaultKinds, linkFaultKinds); !slices.Contains(kinds, kind) {
		v.addError("%s=%q must be one of %v", key, kind, kinds)
	}
}

func (v *validator) checkFault(prefix string, fault Fault) {
	v.checkFaultKind(prefix+"kind", fault.Kind)
	v.checkInterval(prefix, fault.At, fault.Duration.Duration)
	checkRange(v, prefix+"duration", fault.Duration.Duration, 0, maxDuration)
	v.checkConditions(prefix, fault.Conditions)
	switch {
	case fault.Kind == FaultKillWorld:
	case fault.Kind == FaultIsolateRegion:
		v.checkRegion(prefix+"region", fault.Region)
	case fault.Kind.IsNodeFault():
		v.checkNodeTarget(prefix, fault)
	case slices.Contains(linkFaultKinds, fault.Kind):
		v.checkLink(prefix+"link", fault.Link)
	}
	if fault.Kind == FaultFlap || fault.Kind == FaultStallNode {
		checkRange(v, prefix+"period", fault.Period.Duration, 10*time.Millisecond, maxDuration)
	}
	if fault.Kind == FaultStallNode {
		checkRange(v, prefix+"pause", fault.Pause.Duration, time.Millisecond, fault.Period.Duration)
	}
	if fault.Kind == FaultDisconnectNode && len(v.scenario.World.Regions) < 2 {
		v.addError("%skind=%q needs two regions", prefix, fault.Kind)
	}
}

func (v *validator) checkNodeTarget(prefix string, fault Fault) {
	v.checkOptionalRegion(prefix+"region", fault.Region)
	if (fault.Node == "") == (fault.LeaderOf == "") {
		v.addError("exactly one of %snode=%q and %sleader_of=%q must be set", prefix, fault.Node, prefix, fault.LeaderOf)
	}
	if fault.IsExternal && (fault.LeaderOf != "" || fault.Node == NodeBusiest || fault.Node == NodeRandom) {
		v.addError("%snode=%q must be a node's name, because external=true", prefix, fault.Node)
	}
	if fault.LeaderOf == "" || slices.Contains(v.scenario.ListHotKeyNames(), fault.LeaderOf) {
		return
	}
	region, account, _ := strings.Cut(fault.LeaderOf, ":")
	if _, err := strconv.ParseUint(account, 10, 64); err != nil {
		v.addError("%sleader_of=%q must be a player ID or one of %v", prefix, fault.LeaderOf, v.scenario.ListHotKeyNames())
		return
	}
	v.checkRegion(prefix+"leader_of", region)
}

func (v *validator) checkChaos() {
	chaos := v.scenario.Chaos
	if len(chaos.Kinds) == 0 {
		return
	}
	for _, kind := range chaos.Kinds {
		v.checkFaultKind("chaos.kinds", kind)
		if (slices.Contains(linkFaultKinds, kind) || kind == FaultDisconnectNode) && len(v.scenario.World.Regions) < 2 {
			v.addError("chaos.kinds includes %q, which needs two regions", kind)
		}
	}
	v.checkInterval("chaos.", chaos.At, 0)
	checkRange(v, "chaos.mean_interval", chaos.MeanInterval.Duration, 10*time.Millisecond, maxDuration)
	checkRange(v, "chaos.min_duration", chaos.MinDuration.Duration, 10*time.Millisecond, chaos.MaxDuration.Duration)
}
