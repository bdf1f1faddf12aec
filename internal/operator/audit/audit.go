// Package audit verifies conservation on a consistent cut of a world.
//
// It counts all value in inventories, escrow and undelivered messages, and
// compares the counts with two independent records: each shard's running
// totals and its ledger. It also checks that each unique item is in one
// location, that both ends of each channel agree, that no stored key or
// provenance is missing, and that replicas are equal.
//
// Memory is bounded by the compressed records of the replicas being read, plus
// a few words for each unique item and each unacknowledged message. The ledger
// is streamed, and players are loaded a few thousand at a time.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/economy"
)

const maxListedViolations = 100

// Replica is one replica's records at the cut, with its history unless Auditor.OmitsHistory is set.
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
	// OmitsHistory reads only the live state. The ledger's running sums then stand for its
	// entries, and replicas are compared by the checksums of the history that they wrote.
	OmitsHistory bool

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
	options.IncludeHistory = !a.OmitsHistory
	return client.ExportWorld(ctx, world, options, func(export *admin.ShardExport) error {
		return a.AddReplica(Replica{export.Shard, export.Node.ID, export.AppliedIndex, export.ReadRecords})
	})
}

// AddReplica reads a replica. For the first of a shard, it runs the checks that
// need no other shard. Each further one must have the same hashes, which cover
// everything that those checks read.
func (a *Auditor) AddReplica(replica Replica) (err error) {
	var findings Findings
	result := &replicaAudit{}
	if !a.claimShard(replica.Shard) {
		result.hash, err = readReplica(replica, &sortedRecords{}, &result.history, nil, false)
	} else if result, err = auditReplica(replica, a.VisitPart, a.OmitsHistory); err == nil {
		findings.Shards, findings.ViolationCount = []ShardSummary{result.ShardSummary}, len(result.violations)
	}
	if err != nil {
		return err
	}
	findings.Replicas = []ReplicaHash{{replica.Shard, replica.Node, replica.Index, formatHash(result.hash), result.history.formatHashes()}}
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
		if report.OperatorActionCount += summary.OperatorActionCount; summary.HasHadGap {
			report.ShardsWithGaps = append(report.ShardsWithGaps, shard)
		}
	}
	newest := slices.MaxFunc(summaries, func(a, b *ShardSummary) int { return cmp.Compare(a.AssetCount, b.AssetCount) })
	if report.Catalog, err = catalog.Decode(newest.Catalog); err != nil {
		return nil, fmt.Errorf("catalog of shard=%s: %w", newest.Shard, err)
	}
	report.ShardCount = len(summaries)
	report.checkReplicas()
	report.checkChannels(summaries)
	report.checkSerials(summaries)
	report.checkOrders(summaries)
	report.checkMail(summaries)
	report.checkMoves(summaries)
	report.checkSupply(summaries)
	return &report, nil
}
