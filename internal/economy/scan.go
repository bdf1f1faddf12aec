package economy

import (
	"bytes"
	"iter"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/prices"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// This file has the read-only views for audits, dumps and derived data. Unless
// stated otherwise, their order differs between replicas.

// VisitHoldings calls visit for all value on the shard and in its outbox, without Attributes.
func (s *State) VisitHoldings(visit func(Holding)) error {
	visitPositive := func(holding Holding) {
		if holding.Attributes = nil; holding.Quantity > 0 {
			visit(holding)
		}
	}
	s.holdings.VisitInventories(visitPositive)
	for _, registered := range s.modules {
		if holder, hasEscrow := registered.(module.EscrowHolder); hasEscrow {
			holder.VisitEscrow(visitPositive)
		}
	}
	return s.messages.VisitHoldings(visit)
}

// FindItem returns where a unique item is, if it is on this shard and not in a message.
func (s *State) FindItem(serial uint64) (Holding, bool) { return s.holdings.FindItem(serial) }

// PlayerSummary is a player without its assets.
type PlayerSummary struct {
	ID                  topology.PlayerID
	Version, LeaseEpoch uint64
}

func (s *State) summarizePlayer(source *holdings.Player) PlayerSummary {
	return PlayerSummary{s.context.GetPlayerID(source.Key), source.Value.Version, source.Value.LeaseEpoch}
}

// FindPlayer returns the shard's player with the given account number.
func (s *State) FindPlayer(account uint64) (PlayerSummary, bool) {
	if source := s.holdings.FindPlayer(account); source != nil {
		return s.summarizePlayer(source), true
	}
	return PlayerSummary{}, false
}

// Players iterates over the shard's players.
func (s *State) Players() iter.Seq[PlayerSummary] {
	return func(yield func(PlayerSummary) bool) {
		s.holdings.Players()(func(source *holdings.Player) bool { return yield(s.summarizePlayer(source)) })
	}
}

// HoldSummary is the status record of a pending request or a leading bid.
type HoldSummary struct {
	Player    topology.PlayerID
	Key       command.KeyID
	Operation command.Operation
	Target    uint64
	// Funds is a second view of value that VisitHoldings reports elsewhere.
	Funds command.Amount
	// IsPending is false for a leading bid.
	IsPending bool
}

// Holds iterates over the holds of the shard's players.
func (s *State) Holds() iter.Seq[HoldSummary] {
	return func(yield func(HoldSummary) bool) {
		s.holds.All(func(source *holds.Hold) bool {
			value := &source.Value
			funds := command.Amount{Asset: value.Currency, Quantity: value.Quantity}
			return yield(HoldSummary{s.context.GetPlayerID(value.Account), value.Key, value.Operation, value.Target, funds, value.IsPending})
		})
	}
}

// Counts are the numbers of a shard's live records.
type Counts struct{ Players, UniqueItems, Listings, Trades, Holds int }

// GetCounts takes constant time.
func (s *State) GetCounts() Counts {
	return Counts{s.holdings.CountPlayers(), s.holdings.CountItems(), s.listings.Len(), s.trades.Len(), s.holds.Len()}
}

// ScanListings visits at most maxCount open listings. The first cursor is zero,
// and so is the one returned at the end. Apply may run between calls.
func (s *State) ScanListings(cursor, maxCount int, visit func(ListingImage)) (nextCursor int) {
	return s.listings.Scan(cursor, maxCount, visit)
}

// ScanScores visits the positive scores of at most maxPlayerCount players, with
// cursors like those of ScanListings. Previous is zero.
func (s *State) ScanScores(cursor, maxPlayerCount int, visit func(ScoreChange)) (nextCursor int) {
	return s.holdings.ScanScores(cursor, maxPlayerCount, visit)
}

// ScanTotals visits the totals of at most maxCount assets, with cursors like those
// of ScanListings. The Totals are valid only during the call.
func (s *State) ScanTotals(cursor, maxCount int, visit func(*Totals)) (nextCursor int) {
	return s.holdings.ScanTotals(cursor, maxCount, visit)
}

// GetTotals returns the totals of every asset that the shard has seen, by asset ID.
func (s *State) GetTotals() []Totals { return s.holdings.GetTotals() }

// PriceRows iterates over the shard's hourly sale statistics, oldest first.
func (s *State) PriceRows() iter.Seq[prices.Row] { return s.listings.PriceRows() }

// FindLatestDrop returns the last to open of the drops that this shard created
// and that open by limit, or zeros.
func (s *State) FindLatestDrop(limit hlc.Timestamp) (dropID uint64, opensAt hlc.Timestamp) {
	return s.drops.FindLatestCreated(limit)
}

// ListWatchedShards returns the shards that the leader should probe although it has no message for them.
func (s *State) ListWatchedShards() []topology.ShardID { return s.drops.ListWatchedShards() }

// PrepareReceiptLookup returns nil unless a redemption or a reversal waits for the store. Otherwise it returns a function, safe to call on any
// goroutine, that reads the evidence for EntryBuilder.AddReceiptEvidence. Its reader must have every checkpoint that has finished.
func (s *State) PrepareReceiptLookup() func(kv.Reader) ([]byte, error) {
	if s.IsHalted() {
		return nil
	}
	return s.receipts.Registry.PrepareLookup()
}

// ListMoveSources returns the shards from which a player is arriving, in ascending order.
func (s *State) ListMoveSources() []topology.ShardID { return s.holdings.ListMoveSources() }

// IsArchiveKey reports whether key is the store key of a closed listing or trade.
func IsArchiveKey(key []byte) bool { return bytes.HasPrefix(key, records.ArchivePrefix) }

// IsDropAuctionID reports whether id is the listing of a drop's auctioned copy.
func IsDropAuctionID(id uint64) bool { return objectid.IsDropAuction(id) }
