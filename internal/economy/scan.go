package economy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// This file has the read-only views for audits, dumps and derived data. Unless
// stated otherwise, their order differs between replicas.

// Holding is a quantity of value and where it is.
type Holding struct {
	Location Location
	// Player owns the value, or is the recipient or author of its message.
	Player topology.PlayerID
	// ObjectID is the listing, drop or trade, or zero.
	ObjectID uint64
	command.Amount
	// For LocationMessage, these identify the message. One that its destination
	// has applied, but not yet acknowledged, is a copy and no longer value.
	Destination topology.ShardID
	Lane        outbox.Lane
	Sequence    uint64
}

// VisitHoldings calls visit for all value on the shard and in its outbox,
// without Attributes. A drop's copies are not value until they are minted for
// their buyers.
func (s *State) VisitHoldings(visit func(Holding)) error {
	visitAmount := func(location Location, player topology.PlayerID, objectID uint64, amount command.Amount) {
		if amount.Attributes = nil; amount.Quantity > 0 {
			visit(Holding{Location: location, Player: player, ObjectID: objectID, Amount: amount})
		}
	}
	for _, owner := range s.players.rows.All() {
		s.visitInventory(owner, func(location Location, amount command.Amount) {
			visitAmount(location, s.getPlayerID(owner.key), 0, amount)
		})
	}
	for _, source := range s.listings.rows.All() {
		value := &source.value
		if value.DropID == 0 {
			visitAmount(LocationListing, value.Seller, value.ID, command.Amount{Asset: value.Asset, Quantity: value.Quantity, Serial: value.Serial})
		}
		visitAmount(LocationDeposit, value.Seller, value.ID, command.Amount{Asset: value.Currency, Quantity: value.deposit})
		visitAmount(LocationBid, value.HighestBidder, value.ID, command.Amount{Asset: value.Currency, Quantity: value.HighestBid})
	}
	for _, source := range s.trades.rows.All() {
		for _, side := range source.value.sides {
			for _, amount := range s.readOffer(&side) {
				visitAmount(LocationTrade, side.player, source.key, amount)
			}
		}
	}
	for id, source := range s.drops.byID {
		for _, waiter := range source.stock.ListWaiters() {
			visitAmount(LocationWaitlist, waiter.Player, id, command.Amount{Asset: source.currency, Quantity: source.price})
		}
	}
	return s.visitMessageHoldings(visit)
}

func (s *State) visitInventory(owner *playerRow, visit func(Location, command.Amount)) {
	extension := s.getExtension(&owner.value)
	for asset, quantity := range s.stacks.All(owner.value.stacks) {
		visit(LocationAvailable, command.Amount{Asset: asset, Quantity: s.quantities.unpack(quantity)})
	}
	for asset, sum := range s.sums.All(extension.claimableStacks) {
		for quantity := range sum.portions {
			visit(LocationClaimable, command.Amount{Asset: asset, Quantity: quantity})
		}
	}
	for _, serials := range [...]flat.Vector{owner.value.serials, extension.claimableSerials} {
		for serial := range s.idSets.All(serials) {
			stored := &s.items.find(serial).value
			visit(stored.location, command.Amount{Asset: stored.asset, Quantity: 1, Serial: serial})
		}
	}
}

func (s *State) visitMessageHoldings(visit func(Holding)) error {
	var queued message
	for channel := range s.outbox.NonEmptyChannels() {
		for sequence, encoded := range s.outbox.Messages(channel.Destination, channel.Lane) {
			if err := queued.decode(encoded); err != nil {
				return fmt.Errorf("message with destination=%s lane=%s sequence=%d: %w", channel.Destination, channel.Lane, sequence, err)
			}
			for amount := range queued.allAmounts {
				amount.Attributes = nil
				visit(Holding{LocationMessage, queued.player, queued.target, *amount, channel.Destination, channel.Lane, sequence})
			}
		}
	}
	return nil
}

// FindItem returns where a unique item is, if it is on this shard and not in a message.
func (s *State) FindItem(serial uint64) (Holding, bool) {
	stored := s.items.find(serial)
	if stored == nil {
		return Holding{}, false
	}
	return Holding{Location: stored.value.location, Player: stored.value.owner, ObjectID: stored.value.objectID, Amount: s.readItem(serial)}, true
}

// PlayerSummary is a player without its assets.
type PlayerSummary struct {
	ID                  topology.PlayerID
	Version, LeaseEpoch uint64
}

func (s *State) summarizePlayer(source *playerRow) PlayerSummary {
	value := &source.value
	return PlayerSummary{s.getPlayerID(source.key), value.version, value.leaseEpoch}
}

// FindPlayer returns the shard's player with the given account number.
func (s *State) FindPlayer(account uint64) (PlayerSummary, bool) {
	if source := s.players.find(account); source != nil {
		return s.summarizePlayer(source), true
	}
	return PlayerSummary{}, false
}

// Players iterates over the shard's players.
func (s *State) Players() iter.Seq[PlayerSummary] {
	return func(yield func(PlayerSummary) bool) {
		for _, source := range s.players.rows.All() {
			if !yield(s.summarizePlayer(source)) {
				return
			}
		}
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
		for _, source := range s.holds.rows.All() {
			value := &source.value
			funds := command.Amount{Asset: value.currency, Quantity: value.quantity}
			if !yield(HoldSummary{s.getPlayerID(value.account), value.key, value.operation, value.target, funds, value.isPending}) {
				return
			}
		}
	}
}

// Counts are the numbers of a shard's live records.
type Counts struct{ Players, UniqueItems, Listings, Trades, Holds int }

// GetCounts takes constant time.
func (s *State) GetCounts() Counts {
	return Counts{s.players.rows.Len(), s.items.rows.Len(), s.listings.rows.Len(), s.trades.rows.Len(), s.holds.rows.Len()}
}

// scanRows visits at most maxCount rows from cursor on, and returns the next
// cursor, or zero at the end. A scan starts at zero and may alternate with
// Apply on one State; it visits every row that exists throughout.
func scanRows[V any](source *table[V], cursor, maxCount int, visit func(*row[V])) int {
	for handle, visited := range source.rows.AllFrom(flat.Handle(cursor)) {
		if maxCount--; maxCount < 0 {
			return int(handle)
		}
		visit(visited)
	}
	return 0
}

// ScanListings visits at most maxCount open listings. The first cursor is zero,
// and so is the one returned at the end. Apply may run between calls.
func (s *State) ScanListings(cursor, maxCount int, visit func(ListingImage)) (nextCursor int) {
	return scanRows(&s.listings, cursor, maxCount, func(source *listingRow) { visit(s.readListing(source)) })
}

// ScanScores visits the positive scores of at most maxPlayerCount players, with
// cursors like those of ScanListings. Previous is zero.
func (s *State) ScanScores(cursor, maxPlayerCount int, visit func(ScoreChange)) (nextCursor int) {
	return scanRows(&s.players, cursor, maxPlayerCount, func(owner *playerRow) {
		for _, currency := range s.currencies {
			if balance := s.getBalance(owner, currency); balance > 0 {
				visit(ScoreChange{Account: owner.key, Asset: currency, Kind: ScoreBalance, Value: balance})
			}
		}
		for currency, total := range s.stacks.All(s.getExtension(&owner.value).sales) {
			visit(ScoreChange{Account: owner.key, Asset: currency, Kind: ScoreSales, Value: s.quantities.unpack(total)})
		}
	})
}

// ListDrops returns the drops that this shard created, by ID.
func (s *State) ListDrops() (drops []*sunreachv1.Drop) {
	for _, id := range slices.Sorted(maps.Keys(s.drops.byID)) {
		if topology.GetObjectShard(id) == s.shard {
			drops = append(drops, s.buildDrop(s.drops.byID[id]))
		}
	}
	return drops
}

// FindLatestDrop returns the last to open of the drops that this shard created
// and that open by limit, or zeros.
func (s *State) FindLatestDrop(limit hlc.Timestamp) (dropID uint64, opensAt hlc.Timestamp) {
	for id, known := range s.drops.byID {
		candidate := known.terms.OpensAt
		if topology.GetObjectShard(id) == s.shard && candidate <= limit && (candidate > opensAt || candidate == opensAt && id > dropID) {
			dropID, opensAt = id, candidate
		}
	}
	return dropID, opensAt
}

// VisitListingsAndTrades visits the open listings and trades, and the closed ones
// that reader has in kv.SpaceHistory. s must have been loaded from reader, and
// have applied no entry since.
func (s *State) VisitListingsAndTrades(reader kv.Reader, visitListing func(*sunreachv1.Listing), visitTrade func(*sunreachv1.Trade)) error {
	formatter := s.getFormatter()
	visitReport := func(id uint64, report []byte) error {
		if getObjectKind(id) == objectTrade {
			decoded, err := formatter.decodeTradeReport(id, report)
			visitTrade(decoded)
			return err
		}
		decoded, err := formatter.decodeListingReport(new(listingStorage), report)
		visitListing(decoded)
		return err
	}
	var err error
	scanRows(&s.listings, 0, math.MaxInt, func(source *listingRow) {
		err = errors.Join(err, visitReport(source.key, s.appendListingReport(nil, source, s.readListing(source).Attributes)))
	})
	scanRows(&s.trades, 0, math.MaxInt, func(source *tradeRow) {
		err = errors.Join(err, visitReport(source.key, s.encodeTradeReport(source, tradeOpen)))
	})
	return errors.Join(err, kv.ScanPrefix(reader, []byte{kv.SpaceHistory, recordArchive}, func(id, report []byte) error {
		return visitReport(binary.BigEndian.Uint64(id), report)
	}))
}

// IsArchiveKey reports whether key is the store key of a closed listing or trade.
func IsArchiveKey(key []byte) bool {
	return len(key) > 1 && key[0] == kv.SpaceHistory && key[1] == recordArchive
}
