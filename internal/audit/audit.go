// Package audit verifies conservation on a consistent cut of a world.
//
// It counts all value in inventories, escrow and undelivered messages, and
// compares the counts with two independent records: each shard's running
// totals and its ledger. It also checks that each unique item is in one
// location, that both ends of each channel agree, and that replicas are equal.
//
// Memory is bounded by the state of the replicas being read, plus a few
// words for each unique item and each unacknowledged message. The ledger is
// streamed.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"

	"github.com/sulvane/sunreach/internal/admin"
	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/hlc"
	"github.com/sulvane/sunreach/internal/kv"
	"github.com/sulvane/sunreach/internal/topology"
)

const maxListedViolations = 100

// Replica is one replica's records at the cut, with its history.
type Replica struct {
	Shard topology.ShardID
	Node  topology.NodeID
	Index uint64
	// ReadRecords calls visit for each record in key order.
	ReadRecords func(visit func(key, value []byte) error) error
}

// Auditor audits the replicas of one cut. It is safe for concurrent use.
type Auditor struct {
	// VisitShard, if set, is called once for each shard, possibly concurrently,
	// with its state and a reader that has its closed listings and trades.
	VisitShard func(state *economy.State, archive kv.Reader) error

	mutex  sync.Mutex
	report Report
	// summaries has the first replica of each shard, or nil while that is read.
	summaries map[topology.ShardID]*shardSummary
}

// Report is the result of an audit. The world is sound if ViolationCount is zero.
type Report struct {
	Cut            hlc.Timestamp `json:"cut_timestamp"`
	ViolationCount int           `json:"violation_count"`
	// Violations describes the first violations.
	Violations       []string      `json:"violations"`
	ShardCount       int           `json:"shard_count"`
	PlayerCount      int           `json:"player_count"`
	ListingCount     int           `json:"listing_count"`
	UniqueItemCount  int           `json:"unique_item_count"`
	LedgerEntryCount uint64        `json:"ledger_entry_count"`
	Assets           []AssetReport `json:"assets"`
	Replicas         []ReplicaHash `json:"replicas"`
	// InTransit has the value in messages that their destinations have not applied.
	InTransit []economy.Holding `json:"-"`
	// Catalog is the one with the most assets among the shards.
	Catalog *catalog.Catalog `json:"-"`
}

// AssetReport is the supply of one asset. Minted minus Sunk equals the sum of the others.
type AssetReport struct {
	Name      string   `json:"name"`
	Minted    *big.Int `json:"minted"`
	Sunk      *big.Int `json:"sunk"`
	Available *big.Int `json:"available"`
	Claimable *big.Int `json:"claimable"`
	Escrow    *big.Int `json:"escrow"`
	InTransit *big.Int `json:"in_transit"`
}

// ReplicaHash is the hash of one replica's state at the cut.
type ReplicaHash struct {
	Shard topology.ShardID `json:"shard"`
	Node  topology.NodeID  `json:"node"`
	Index uint64           `json:"index"`
	Hash  string           `json:"hash"`
}

func (r *Report) addViolation(format string, arguments ...any) {
	if r.ViolationCount++; len(r.Violations) < maxListedViolations {
		r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
	}
}

// AuditWorld audits a running world, which keeps serving meanwhile. An error
// means that the audit could not be completed.
func (a *Auditor) AuditWorld(ctx context.Context, client *admin.Client, world *topology.World, options admin.ExportOptions) (*Report, error) {
	options.IncludeHistory = true
	cut, err := client.ExportWorld(ctx, world, options, func(export *admin.ShardExport) error {
		return a.AddReplica(Replica{export.Shard, export.Node.ID, export.AppliedIndex, export.ReadRecords})
	})
	if err != nil {
		return nil, err
	}
	return a.Finish(world.Regions, cut)
}

// AddReplica reads a replica and runs the checks that need no other shard.
func (a *Auditor) AddReplica(replica Replica) error {
	a.mutex.Lock()
	_, isClaimed := a.summaries[replica.Shard]
	visit := a.VisitShard
	if isClaimed {
		visit = nil
	} else if a.summaries == nil {
		a.summaries = map[topology.ShardID]*shardSummary{replica.Shard: nil}
	} else {
		a.summaries[replica.Shard] = nil
	}
	a.mutex.Unlock()
	summary, err := auditReplica(replica, visit)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !isClaimed {
		a.summaries[replica.Shard] = summary
	}
	a.report.Replicas = append(a.report.Replicas, ReplicaHash{replica.Shard, replica.Node, replica.Index, fmt.Sprintf("%016x", summary.hash)})
	for _, violation := range summary.violations {
		a.report.addViolation("shard=%s node=%d: %s", replica.Shard, replica.Node, violation)
	}
	return nil
}

// Finish runs the world-wide checks, once a replica of every shard is added.
func (a *Auditor) Finish(layout topology.Layout, cut hlc.Timestamp) (*Report, error) {
	report := a.report
	var summaries []*shardSummary
	for _, shard := range layout.ListShards() {
		summary := a.summaries[shard]
		if summary == nil {
			return nil, fmt.Errorf("no replica of shard=%s was added", shard)
		}
		summaries = append(summaries, summary)
		report.PlayerCount += summary.counts.Players
		report.ListingCount += summary.counts.Listings
		report.LedgerEntryCount += summary.ledgerEntryCount
		if report.Catalog == nil || len(summary.catalog.ListAssets()) > len(report.Catalog.ListAssets()) {
			report.Catalog = summary.catalog
		}
	}
	report.Cut, report.ShardCount, report.Violations = cut, len(summaries), append([]string{}, report.Violations...)
	report.checkReplicas()
	report.checkChannels(summaries)
	report.checkSerials(summaries)
	report.checkSupply(summaries)
	return &report, nil
}

func (r *Report) checkReplicas() {
	slices.SortFunc(r.Replicas, func(a, b ReplicaHash) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Node, b.Node))
	})
	for index := 1; index < len(r.Replicas); index++ {
		if a, b := r.Replicas[index-1], r.Replicas[index]; a.Shard == b.Shard && (a.Index != b.Index || a.Hash != b.Hash) {
			r.addViolation("shard=%s: replicas differ: node=%d has index=%d hash=%s, node=%d has index=%d hash=%s",
				a.Shard, a.Node, a.Index, a.Hash, b.Node, b.Index, b.Hash)
		}
	}
}

type channelID struct {
	source, destination topology.ShardID
	lane                outbox.Lane
}

// checkChannels verifies that each receiver's high-water mark is within the
// sender's unacknowledged range, and collects the value beyond the marks.
func (r *Report) checkChannels(summaries []*shardSummary) {
	marks, ranges := map[channelID]uint64{}, map[channelID]outbox.Channel{}
	var channels []channelID
	for _, summary := range summaries {
		for _, inbound := range summary.inbound {
			marks[channelID{inbound.Source, summary.shard, inbound.Lane}] = inbound.HighWaterMark
		}
		for _, outbound := range summary.outbound {
			id := channelID{summary.shard, outbound.Destination, outbound.Lane}
			ranges[id], channels = outbound, append(channels, id)
		}
	}
	for _, summary := range summaries {
		for _, inbound := range summary.inbound {
			if id := (channelID{inbound.Source, summary.shard, inbound.Lane}); ranges[id].Last == 0 {
				channels = append(channels, id)
			}
		}
		for _, message := range summary.messages {
			if message.Sequence > marks[channelID{summary.shard, message.Destination, message.Lane}] {
				r.InTransit = append(r.InTransit, message)
			}
		}
	}
	for _, id := range channels {
		if mark, sent := marks[id], ranges[id]; mark < sent.Acknowledged || mark > sent.Last {
			r.addViolation("channel source=%s destination=%s lane=%s: high_water_mark=%d is outside acknowledged=%d to last=%d",
				id.source, id.destination, id.lane, mark, sent.Acknowledged, sent.Last)
		}
	}
}

func (r *Report) checkSerials(summaries []*shardSummary) {
	var items []itemLocation
	for _, summary := range summaries {
		items = append(items, summary.items...)
	}
	for _, message := range r.InTransit {
		if message.Serial != 0 {
			items = append(items, itemLocation{message.Serial, message.Destination, message.Location})
		}
	}
	slices.SortStableFunc(items, func(a, b itemLocation) int { return cmp.Compare(a.serial, b.serial) })
	r.UniqueItemCount = len(items)
	for index := 1; index < len(items); index++ {
		if a, b := items[index-1], items[index]; a.serial == b.serial {
			r.addViolation("serial=%d is in two locations: %s on shard=%s and %s on shard=%s", a.serial, a.location, a.shard, b.location, b.shard)
		}
	}
}

// checkSupply verifies, for each asset, that what exists is what was minted and not sunk.
func (r *Report) checkSupply(summaries []*shardSummary) {
	supplies := map[catalog.AssetID]*AssetReport{}
	getSupply := func(asset catalog.AssetID) *AssetReport {
		if supplies[asset] == nil {
			supplies[asset] = &AssetReport{
				r.Catalog.GetAssetName(asset), new(big.Int), new(big.Int), new(big.Int), new(big.Int), new(big.Int), new(big.Int),
			}
		}
		return supplies[asset]
	}
	for _, summary := range summaries {
		for asset, sums := range summary.assets {
			supply := getSupply(asset)
			supply.Minted.Add(supply.Minted, sums.totals.Minted.ToBigInt())
			supply.Sunk.Add(supply.Sunk, sums.totals.Sunk.ToBigInt())
			supply.Available.Add(supply.Available, sums.available.ToBigInt())
			supply.Claimable.Add(supply.Claimable, sums.claimable.ToBigInt())
			supply.Escrow.Add(supply.Escrow, sums.escrow.ToBigInt())
		}
	}
	for _, message := range r.InTransit {
		inTransit := getSupply(message.Asset).InTransit
		inTransit.Add(inTransit, big.NewInt(message.Quantity))
	}
	for _, asset := range slices.Sorted(maps.Keys(supplies)) {
		supply := supplies[asset]
		r.Assets = append(r.Assets, *supply)
		if sumIntegers(supply.Available, supply.Claimable, supply.Escrow, supply.InTransit, supply.Sunk).Cmp(supply.Minted) != 0 {
			r.addViolation("asset=%s: available=%s + claimable=%s + escrow=%s + in_transit=%s differs from minted=%s - sunk=%s",
				supply.Name, supply.Available, supply.Claimable, supply.Escrow, supply.InTransit, supply.Minted, supply.Sunk)
		}
	}
}

func sumIntegers(terms ...*big.Int) *big.Int {
	sum := new(big.Int)
	for _, term := range terms {
		sum.Add(sum, term)
	}
	return sum
}
