// Package audit verifies conservation on a consistent cut of a world.
//
// It counts all value in inventories, escrow and undelivered messages, and
// compares the counts with two independent records: each shard's running
// totals and its ledger. It also checks that each unique item is in one
// location, that both ends of each channel agree, and that replicas are equal.
//
// Memory is bounded by the compressed records of the replicas being read, plus
// a few words for each unique item and each unacknowledged message. The ledger
// is streamed, and players are loaded a few thousand at a time.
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
	// VisitPart, if set, is the visitor of economy.LoadParts for one replica of each
	// shard. archive has the part's closed listings and trades. Shards are visited concurrently.
	VisitPart func(part *economy.State, archive kv.Reader) error

	mutex sync.Mutex
	// isClaimed has the shards whose first replica has been or is being read.
	isClaimed map[topology.ShardID]bool
	findings  Findings
}

// Findings is what an Auditor has learned from its replicas. Processes that audit
// different shards of one cut send theirs, in encoding/gob, to one of them.
type Findings struct {
	Shards         []ShardSummary
	Replicas       []ReplicaHash
	Violations     []string
	ViolationCount int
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
	cut, err := a.AddExports(ctx, client, world, options)
	if err != nil {
		return nil, err
	}
	return a.Finish(world.Regions, cut)
}

// AddExports adds the replicas of a running world that options selects, and returns their cut.
func (a *Auditor) AddExports(ctx context.Context, client *admin.Client, world *topology.World, options admin.ExportOptions) (hlc.Timestamp, error) {
	options.IncludeHistory = true
	return client.ExportWorld(ctx, world, options, func(export *admin.ShardExport) error {
		return a.AddReplica(Replica{export.Shard, export.Node.ID, export.AppliedIndex, export.ReadRecords})
	})
}

// AddReplica reads a replica. For the first of a shard, it runs the checks that
// need no other shard. Each further one must have the same hash, which covers
// everything that those checks read.
func (a *Auditor) AddReplica(replica Replica) (err error) {
	var findings Findings
	result := &replicaAudit{}
	if !a.claimShard(replica.Shard) {
		result.hash, err = readReplica(replica, &sortedRecords{}, nil, false)
	} else if result, err = auditReplica(replica, a.VisitPart); err == nil {
		findings.Shards, findings.ViolationCount = []ShardSummary{result.ShardSummary}, len(result.violations)
	}
	if err != nil {
		return err
	}
	findings.Replicas = []ReplicaHash{{replica.Shard, replica.Node, replica.Index, fmt.Sprintf("%016x", result.hash)}}
	for _, violation := range result.violations {
		findings.Violations = append(findings.Violations, fmt.Sprintf("shard=%s node=%d: %s", replica.Shard, replica.Node, violation))
	}
	a.AddFindings(findings)
	return nil
}

// claimShard reports whether it is called for the first time with shard.
func (a *Auditor) claimShard(shard topology.ShardID) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClaimed == nil {
		a.isClaimed = map[topology.ShardID]bool{}
	}
	isFirst := !a.isClaimed[shard]
	a.isClaimed[shard] = true
	return isFirst
}

// GetFindings returns the findings so far. No replica may be being added.
func (a *Auditor) GetFindings() Findings { return a.findings }

// AddFindings adds the findings of an Auditor that read other shards.
func (a *Auditor) AddFindings(other Findings) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	own := &a.findings
	own.Shards, own.Replicas = append(own.Shards, other.Shards...), append(own.Replicas, other.Replicas...)
	own.Violations = append(own.Violations, other.Violations[:min(len(other.Violations), maxListedViolations-len(own.Violations))]...)
	own.ViolationCount += other.ViolationCount
}

// Finish runs the world-wide checks, once a replica of every shard is added.
func (a *Auditor) Finish(layout topology.Layout, cut hlc.Timestamp) (_ *Report, err error) {
	findings := &a.findings
	report := Report{Cut: cut, Replicas: findings.Replicas, ViolationCount: findings.ViolationCount, Violations: append([]string{}, findings.Violations...)}
	var summaries []*ShardSummary
	for _, shard := range layout.ListShards() {
		index := slices.IndexFunc(findings.Shards, func(summary ShardSummary) bool { return summary.Shard == shard })
		if index < 0 {
			return nil, fmt.Errorf("no replica of shard=%s was added", shard)
		}
		summary := &findings.Shards[index]
		summaries = append(summaries, summary)
		report.PlayerCount += summary.PlayerCount
		report.ListingCount += summary.ListingCount
		report.LedgerEntryCount += summary.LedgerEntryCount
	}
	newest := slices.MaxFunc(summaries, func(a, b *ShardSummary) int { return cmp.Compare(a.AssetCount, b.AssetCount) })
	if report.Catalog, err = catalog.Decode(newest.Catalog); err != nil {
		return nil, fmt.Errorf("catalog of shard=%s: %w", newest.Shard, err)
	}
	report.ShardCount = len(summaries)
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
func (r *Report) checkChannels(summaries []*ShardSummary) {
	marks, ranges := map[channelID]uint64{}, map[channelID]outbox.Channel{}
	var channels []channelID
	for _, summary := range summaries {
		for _, inbound := range summary.Inbound {
			marks[channelID{inbound.Source, summary.Shard, inbound.Lane}] = inbound.HighWaterMark
		}
		for _, outbound := range summary.Outbound {
			id := channelID{summary.Shard, outbound.Destination, outbound.Lane}
			ranges[id], channels = outbound, append(channels, id)
		}
	}
	for _, summary := range summaries {
		for _, inbound := range summary.Inbound {
			if id := (channelID{inbound.Source, summary.Shard, inbound.Lane}); ranges[id].Last == 0 {
				channels = append(channels, id)
			}
		}
		for _, message := range summary.Messages {
			if message.Sequence > marks[channelID{summary.Shard, message.Destination, message.Lane}] {
				r.InTransit = append(r.InTransit, message)
			}
		}
	}
	for _, id := range channels {
		mark, sent := marks[id], ranges[id]
		if id.lane.IsStaging() {
			sent = outbox.Channel{} // Its messages leave for another lane, and none may arrive.
		}
		if mark < sent.Acknowledged || mark > sent.Last {
			r.addViolation("channel source=%s destination=%s lane=%s: high_water_mark=%d is outside acknowledged=%d to last=%d",
				id.source, id.destination, id.lane, mark, sent.Acknowledged, sent.Last)
		}
	}
}

func (r *Report) checkSerials(summaries []*ShardSummary) {
	var items []itemLocation
	for _, summary := range summaries {
		items = append(items, summary.Items...)
	}
	for _, message := range r.InTransit {
		if message.Serial != 0 {
			items = append(items, itemLocation{message.Serial, message.Destination, message.Location})
		}
	}
	slices.SortStableFunc(items, func(a, b itemLocation) int { return cmp.Compare(a.Serial, b.Serial) })
	r.UniqueItemCount = len(items)
	for index := 1; index < len(items); index++ {
		if a, b := items[index-1], items[index]; a.Serial == b.Serial {
			r.addViolation("serial=%d is in two locations: %s on shard=%s and %s on shard=%s", a.Serial, a.Location, a.Shard, b.Location, b.Shard)
		}
	}
}

// checkSupply verifies, for each asset, that what exists is what was minted and not sunk.
func (r *Report) checkSupply(summaries []*ShardSummary) {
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
		for asset, sums := range summary.Assets {
			supply := getSupply(asset)
			supply.Minted.Add(supply.Minted, sums.Totals.Minted.ToBigInt())
			supply.Sunk.Add(supply.Sunk, sums.Totals.Sunk.ToBigInt())
			supply.Available.Add(supply.Available, sums.Available.ToBigInt())
			supply.Claimable.Add(supply.Claimable, sums.Claimable.ToBigInt())
			supply.Escrow.Add(supply.Escrow, sums.Escrow.ToBigInt())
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
