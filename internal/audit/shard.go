package audit

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/kv"
	"github.com/sulvane/sunreach/internal/topology"
)

// maxLoadedRecordBytes bounds the records of the replicas that the process has
// loaded at once. A loaded replica takes several times the size of its records.
const maxLoadedRecordBytes = 1 << 30

var loadedRecordBytes = semaphore.NewWeighted(maxLoadedRecordBytes)

// shardSummary is what the world-wide checks need to know about one shard.
type shardSummary struct {
	shard      topology.ShardID
	hash       uint64
	catalog    *catalog.Catalog
	counts     economy.Counts
	assets     map[catalog.AssetID]*assetSums
	items      []itemLocation
	messages   []economy.Holding
	inbound    []outbox.InboundChannel
	outbound   []outbox.Channel
	violations []string

	ledgerEntryCount uint64
}

// assetSums has the three records of one asset on one shard.
type assetSums struct {
	available, claimable, escrow economy.Sum
	totals                       economy.Totals
	ledger                       ledger.AssetTotals
}

type itemLocation struct {
	serial   uint64
	shard    topology.ShardID
	location economy.Location
}

// ledgerReplay sums a shard's ledger entries in order.
type ledgerReplay struct {
	totals                      ledger.Totals
	firstSequence, nextSequence uint64
	gapCount                    int
	// fingerprints has the sum of FingerprintHolding over each account's entries.
	fingerprints map[uint64]uint64
}

func (r *ledgerReplay) addEntry(entry *ledger.Entry) {
	if r.nextSequence == 0 {
		r.firstSequence = entry.Sequence
	} else if entry.Sequence != r.nextSequence {
		r.gapCount++
	}
	r.nextSequence = entry.Sequence + 1
	r.totals.AddEntry(entry)
	if entry.Holding != ledger.HoldingEscrow {
		r.fingerprints[entry.Account] += FingerprintHolding(entry.Asset, entry.Serial, entry.Holding == ledger.HoldingClaimable, entry.Amount)
	}
}

// FingerprintHolding returns quantity times an odd hash of the other arguments.
// Fingerprints add like quantities, so one word stands for a whole inventory,
// and a wrong quantity of one asset always changes it.
func FingerprintHolding(asset uint32, serial uint64, isSetAside bool, quantity int64) uint64 {
	hash := (uint64(asset) + 1) * 0x9e3779b97f4a7c15
	if isSetAside {
		hash = ^hash
	}
	hash = (hash ^ hash>>30 ^ serial) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return (hash ^ hash>>31 | 1) * uint64(quantity)
}

// auditReplica keeps the closed listings and trades only for visit, which may be nil.
func auditReplica(replica Replica, visit func(*economy.State, kv.Reader) error) (*shardSummary, error) {
	records, replay := kv.NewMemory(), &ledgerReplay{fingerprints: map[uint64]uint64{}}
	var sizeBytes int64
	err := replica.ReadRecords(func(key, value []byte) error {
		switch {
		case ledger.IsPageKey(key):
			return ledger.VisitPage(value, replay.addEntry)
		case len(key) > 0 && key[0] == kv.SpaceState, visit != nil && economy.IsArchiveKey(key):
			records.Set(key, value)
			sizeBytes += int64(len(key) + len(value))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	// A replica above the whole budget is loaded alone.
	weight := min(sizeBytes, maxLoadedRecordBytes)
	if err := loadedRecordBytes.Acquire(context.Background(), weight); err != nil {
		return nil, err
	}
	defer loadedRecordBytes.Release(weight)
	state, err := economy.Load(replica.Shard, records)
	if err != nil {
		return nil, err
	}
	summary, err := summarizeShard(state, replay)
	if err == nil && visit != nil {
		err = visit(state, records)
	}
	return summary, err
}

func summarizeShard(state *economy.State, replay *ledgerReplay) (*shardSummary, error) {
	summary := &shardSummary{
		shard: state.GetShard(), hash: state.GetHash(), catalog: state.GetCatalog(), counts: state.GetCounts(), assets: map[catalog.AssetID]*assetSums{},
		inbound: slices.Collect(state.Inbox().Channels()), outbound: slices.Collect(state.Outbox().Channels()),
	}
	if err := state.Ledger().VisitOpenPage(replay.addEntry); err != nil {
		return nil, err
	}
	if err := state.VisitHoldings(func(holding economy.Holding) { summary.addHolding(holding, replay) }); err != nil {
		return nil, err
	}
	for _, totals := range state.GetTotals() {
		summary.getAssetSums(totals.Asset).totals = totals
	}
	replay.totals.AddTotals(state.Ledger().GetPrunedTotals())
	for _, totals := range replay.totals.ListAssets() {
		if totals.Asset != 0 {
			summary.getAssetSums(catalog.AssetID(totals.Asset)).ledger = totals
		}
	}
	summary.checkAssets()
	summary.checkLedger(state.Ledger(), replay)
	return summary, nil
}

func (s *shardSummary) addViolation(format string, arguments ...any) {
	if len(s.violations) < maxListedViolations {
		s.violations = append(s.violations, fmt.Sprintf(format, arguments...))
	}
}

func (s *shardSummary) getAssetSums(asset catalog.AssetID) *assetSums {
	sums := s.assets[asset]
	if sums == nil {
		sums = &assetSums{}
		s.assets[asset] = sums
	}
	return sums
}

func (s *shardSummary) addHolding(holding economy.Holding, replay *ledgerReplay) {
	sums := s.getAssetSums(holding.Asset)
	switch holding.Location {
	case economy.LocationMessage:
		s.messages = append(s.messages, holding)
		return
	case economy.LocationAvailable:
		sums.available.Add(holding.Quantity)
	case economy.LocationClaimable:
		sums.claimable.Add(holding.Quantity)
	default:
		sums.escrow.Add(holding.Quantity)
	}
	if isClaimable := holding.Location == economy.LocationClaimable; isClaimable || holding.Location == economy.LocationAvailable {
		replay.fingerprints[holding.Player.Account] -= FingerprintHolding(uint32(holding.Asset), holding.Serial, isClaimable, holding.Quantity)
	}
	if holding.Serial != 0 {
		s.items = append(s.items, itemLocation{holding.Serial, s.shard, holding.Location})
	}
}

func (s *shardSummary) checkAssets() {
	for _, asset := range slices.Sorted(maps.Keys(s.assets)) {
		sums, name := s.assets[asset], s.catalog.GetAssetName(asset)
		counted := sumIntegers(sums.available.ToBigInt(), sums.claimable.ToBigInt(), sums.escrow.ToBigInt())
		totals := &sums.totals
		balance := sumIntegers(totals.Minted.ToBigInt(), totals.Received.ToBigInt())
		if balance.Sub(balance, sumIntegers(totals.Sunk.ToBigInt(), totals.Sent.ToBigInt())); counted.Cmp(balance) != 0 {
			s.addViolation("asset=%s: the state holds %s, but the running totals give %s", name, counted, balance)
		}
		// The ledger sums modulo 2^64.
		expected := ledger.AssetTotals{
			Asset: sums.ledger.Asset, Minted: sums.totals.Minted.Low, Sunk: sums.totals.Sunk.Low,
			Available: sums.available.Low, Claimable: sums.claimable.Low,
		}
		if sums.ledger != expected {
			s.addViolation("asset=%s: the ledger sums to %+v, but the state has %+v", name, sums.ledger, expected)
		}
	}
}

func (s *shardSummary) checkLedger(retained *ledger.Ledger, replay *ledgerReplay) {
	firstSequence, nextSequence := retained.GetRange()
	s.ledgerEntryCount = nextSequence - firstSequence
	if replay.nextSequence == 0 {
		replay.firstSequence, replay.nextSequence = firstSequence, firstSequence
	}
	if replay.firstSequence != firstSequence || replay.nextSequence != nextSequence || replay.gapCount > 0 {
		s.addViolation("the ledger has sequences [%d, %d) with gap_count=%d, expected [%d, %d)",
			replay.firstSequence, replay.nextSequence, replay.gapCount, firstSequence, nextSequence)
	}
	// Pruning keeps totals by asset, but not by player.
	if firstSequence > 1 {
		return
	}
	maps.DeleteFunc(replay.fingerprints, func(_, difference uint64) bool { return difference == 0 })
	for _, account := range slices.Sorted(maps.Keys(replay.fingerprints)) {
		s.addViolation("account=%d: the inventory differs from the sum of the player's ledger entries", account)
	}
}
