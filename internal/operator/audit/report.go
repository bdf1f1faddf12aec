package audit

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// Report is the result of an audit. The world is sound if ViolationCount is zero.
type Report struct {
	Cut            hlc.Timestamp `json:"cut_timestamp"`
	ViolationCount int           `json:"violation_count"`
	// Violations describes the first violations.
	Violations          []string      `json:"violations"`
	ShardCount          int           `json:"shard_count"`
	PlayerCount         int           `json:"player_count"`
	ListingCount        int           `json:"listing_count"`
	UniqueItemCount     int           `json:"unique_item_count"`
	LedgerEntryCount    uint64        `json:"ledger_entry_count"`
	OperatorActionCount uint64        `json:"operator_action_count"`
	Assets              []AssetReport `json:"assets"`
	Replicas            []ReplicaHash `json:"replicas"`
	// ShardsWithGaps has the shards whose deadlines a gap between entries, or a refused bid, can have delayed.
	ShardsWithGaps []topology.ShardID `json:"-"`
	// InTransit has the value in messages that their destinations have not applied.
	InTransit []economy.Holding `json:"-"`
	// Catalog is the one with the most assets among the shards.
	Catalog *catalog.Catalog `json:"-"`
}

// AssetReport is the supply of one asset. Minted minus Sunk equals the sum of the next four minus Debts.
type AssetReport struct {
	Name      string   `json:"name"`
	Minted    *big.Int `json:"minted"`
	Sunk      *big.Int `json:"sunk"`
	Available *big.Int `json:"available"`
	Claimable *big.Int `json:"claimable"`
	Escrow    *big.Int `json:"escrow"`
	InTransit *big.Int `json:"in_transit"`
	Debts     *big.Int `json:"debts"`
}

// ReplicaHash is the hash of one replica's state at the cut.
type ReplicaHash struct {
	Shard topology.ShardID `json:"shard"`
	Node  topology.NodeID  `json:"node"`
	Index uint64           `json:"index"`
	Hash  string           `json:"hash"`
	// HistoryHashes has a hash for each kind of stored record that Hash does not cover.
	HistoryHashes map[string]string `json:"history_hashes"`
}

func (r *Report) addViolation(format string, arguments ...any) {
	if r.ViolationCount++; len(r.Violations) < maxListedViolations {
		r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
	}
}

func (r *Report) checkReplicas() {
	slices.SortFunc(r.Replicas, func(a, b ReplicaHash) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Node, b.Node))
	})
	for index := 1; index < len(r.Replicas); index++ {
		a, b := r.Replicas[index-1], r.Replicas[index]
		if a.Shard != b.Shard {
			continue
		}
		if a.Index != b.Index || a.Hash != b.Hash {
			r.addViolation("shard=%s: replicas differ: node=%d has index=%d hash=%s, node=%d has index=%d hash=%s",
				a.Shard, a.Node, a.Index, a.Hash, b.Node, b.Index, b.Hash)
		} else if kinds := listDifferentKinds(a.HistoryHashes, b.HistoryHashes); len(kinds) > 0 {
			r.addViolation("shard=%s: replicas differ: node=%d and node=%d store different %s", a.Shard, a.Node, b.Node, strings.Join(kinds, ", "))
		}
	}
}

type channelID struct {
	source, destination topology.ShardID
	lane                outbox.Lane
}

// checkChannels verifies that each receiver's high-water mark is within the
// sender's unacknowledged range and follows the same messages, and collects the value beyond the marks.
func (r *Report) checkChannels(summaries []*ShardSummary) {
	marks, ranges := map[channelID]inboundChannel{}, map[channelID]outboundChannel{}
	var channels []channelID
	for _, summary := range summaries {
		for _, inbound := range summary.Inbound {
			marks[channelID{inbound.Source, summary.Shard, inbound.Lane}] = inbound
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
			if message.Sequence > marks[channelID{summary.Shard, message.Destination, message.Lane}].HighWaterMark {
				r.InTransit = append(r.InTransit, message)
			}
		}
	}
	for _, id := range channels {
		mark, sent := marks[id].HighWaterMark, ranges[id]
		if id.lane.IsStaging() {
			sent = outboundChannel{} // Its messages leave for another lane, and none may arrive.
		}
		if mark < sent.Acknowledged || mark > sent.Last {
			r.addViolation("channel source=%s destination=%s lane=%s: high_water_mark=%d is outside acknowledged=%d to last=%d",
				id.source, id.destination, id.lane, mark, sent.Acknowledged, sent.Last)
		} else if checksum := marks[id].Checksum; mark > 0 && checksum != sent.Checksums[mark-sent.Acknowledged] {
			r.addViolation("channel source=%s destination=%s lane=%s: up to high_water_mark=%d, the applied messages have checksum=%016x, but the sent ones %016x",
				id.source, id.destination, id.lane, mark, checksum, sent.Checksums[mark-sent.Acknowledged])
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
				r.Catalog.GetAssetName(asset), new(big.Int), new(big.Int), new(big.Int), new(big.Int), new(big.Int), new(big.Int), new(big.Int),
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
			supply.Debts.Add(supply.Debts, sums.Debts.ToBigInt())
		}
	}
	for _, message := range r.InTransit {
		inTransit := getSupply(message.Asset).InTransit
		inTransit.Add(inTransit, big.NewInt(message.Quantity))
	}
	for _, asset := range slices.Sorted(maps.Keys(supplies)) {
		supply := supplies[asset]
		r.Assets = append(r.Assets, *supply)
		if sumIntegers(supply.Available, supply.Claimable, supply.Escrow, supply.InTransit, supply.Sunk).Cmp(sumIntegers(supply.Minted, supply.Debts)) != 0 {
			r.addViolation("asset=%s: available=%s + claimable=%s + escrow=%s + in_transit=%s differs from minted=%s - sunk=%s + debts=%s",
				supply.Name, supply.Available, supply.Claimable, supply.Escrow, supply.InTransit, supply.Minted, supply.Sunk, supply.Debts)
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
