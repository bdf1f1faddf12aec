// Package holdings has a shard's players and all value that is on the shard.
//
// Value is at exactly one Position, and only Move changes that. So the ledger,
// the totals and the location of each unique item are maintained in one function,
// whichever module moves the value and whichever form of escrow it is in.
package holdings

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// The record types. Players load first, because other records index themselves under theirs.
const (
	RecordPlayer  = kv.KindPlayer
	recordItem    = 'i'
	recordTotals  = 't'
	recordFreeze  = 'z'
	recordDebts   = '1'
	recordAccount = '6'

	recordRestrictionHistory = 'y'
	recordEntryVersions      = 'V'
)

// Holdings is the players and value of one replica.
type Holdings struct {
	context *apply.Context
	// Ledger is set before the records load. Only this package appends to it.
	Ledger *ledger.Ledger
	// OnFreezeChange, if set, precedes each freeze or unfreeze of a player of any shard. A load does not call it.
	OnFreezeChange func(player topology.PlayerID, isFrozen bool)

	players       records.Table[PlayerRecord]
	items         records.Table[item]
	totals        records.Table[Totals]
	debts         records.Table[debtRecord]
	accounts      records.Table[Account]
	entryVersions records.Table[EntryVersions]
	// arrivingAccounts indexes the accounts with StandingArriving.
	arrivingAccounts map[uint64]struct{}
	// remoteFreezes has the frozen players of other shards.
	remoteFreezes freezeSet
	Restrictions  RestrictionHistory
	// totalsRows caches the rows of totals, which are never removed.
	totalsRows flat.SparseArray[flat.Handle]
	// held counts the value in the shard's records, by asset. Load recomputes it from them.
	held flat.SparseArray[Sum]
	// owed sums debts by asset.
	owed flat.SparseArray[Sum]

	extensions flat.Slab[playerExtension]
	stacks     flat.PackedPool
	sums       flat.Pool[catalog.AssetID, Sum]
	idSets     flat.Pool[uint64, struct{}]
	counts     flat.Pool[uint64, uint32]
	attributes records.Blobs
	// sparseIndexes is by Index, for those after IndexSerials, and then by account. Its vectors are in idSets.
	sparseIndexes [indexCount]flat.Map[uint64, flat.Vector]

	activity           listingActivity
	supplyCounts       map[supplyKey]*SupplyCount
	recentSupplyCounts recentSupplyCounts

	// deferredPlayers has the players that are loaded on first reference.
	deferredPlayers kv.Reader

	// ScoreChanges has those of the current entry, in order.
	ScoreChanges []ScoreChange
	// expectedOwner and expectedPartner are the current step's. Players are never
	// removed, so they stay valid.
	expectedOwner, expectedPartner *Player
	ledgerEntry                    ledger.Entry
	// attributeBuffer backs the attributes of items that the current entry has moved.
	attributeBuffer []byte
	// itemState is that of the last readItemState, and itemStateBuffer backs it.
	itemState       command.ItemState
	itemStateBuffer []byte
	// These are for one UpdateItem. The records and the ledger copy them.
	updatedStateBuffer, updateDetailsBuffer []byte
}

// New returns empty holdings, and registers their records.
func New(context *apply.Context) *Holdings {
	h := &Holdings{context: context, arrivingAccounts: map[uint64]struct{}{}, remoteFreezes: freezeSet{}, supplyCounts: map[supplyKey]*SupplyCount{}}
	h.players.Register(&context.Records, RecordPlayer, records.Codec[PlayerRecord]{Append: h.appendPlayer, Load: h.loadPlayer, Prefetch: h.PrefetchPlayerRecord})
	h.items.Register(&context.Records, recordItem, records.Codec[item]{Append: h.appendItem, Load: h.loadItem})
	h.totals.Register(&context.Records, recordTotals, records.Codec[Totals]{Append: appendTotals, Load: loadTotals})
	h.debts.Register(&context.Records, recordDebts, records.Codec[debtRecord]{Append: h.appendDebts, Load: h.loadDebts})
	h.accounts.Register(&context.Records, recordAccount, records.Codec[Account]{Append: h.appendAccount, Load: h.loadAccount})
	h.entryVersions.Register(&context.Records, recordEntryVersions, records.Codec[EntryVersions]{Append: appendEntryVersions, Load: loadEntryVersions})
	context.Records.Register(recordFreeze, h.remoteFreezes)
	context.Records.Register(recordRestrictionHistory, &h.Restrictions)
	return h
}

// BeginEntry invalidates the attributes that the previous entry moved, and
// collects the score changes of the next in buffer.
func (h *Holdings) BeginEntry(buffer []ScoreChange) {
	h.attributeBuffer, h.ScoreChanges = h.attributeBuffer[:0], buffer
}

// ScoreKind is a quantity that leaderboards rank.
type ScoreKind uint8

// The kinds of score.
const (
	// ScoreBalance is a player's available quantity of a currency.
	ScoreBalance ScoreKind = iota
	// ScoreSales is a player's lifetime sale proceeds in a currency, before
	// fees. It saturates at the greatest int64.
	ScoreSales
)

// ScoreChange is a change to one score of one player of the shard.
type ScoreChange struct {
	Account         uint64
	Asset           catalog.AssetID
	Kind            ScoreKind
	Previous, Value int64
}

// AddSales adds to the ScoreSales of seller, whose change has begun.
func (h *Holdings) AddSales(seller *Player, currency catalog.AssetID, price int64) {
	var position flat.PackedPosition
	sales := &h.editExtension(seller).sales
	h.stacks.Find(*sales, uint32(currency), &position)
	previous := int64(position.Value)
	total := previous + min(price, math.MaxInt64-previous)
	h.stacks.Set(sales, &position, uint64(total))
	if !seller.Value.isUnranked {
		h.ScoreChanges = append(h.ScoreChanges, ScoreChange{seller.Key, currency, ScoreSales, previous, total})
	}
	h.recordActivity(seller, h.context.Shard.Region()) // The tokens of the seller's reads then cover the score.
}

// ScanScores visits the positive scores of at most maxPlayerCount players, with
// the cursors of records.Table.Scan. Previous is zero.
func (h *Holdings) ScanScores(cursor, maxPlayerCount int, visit func(ScoreChange)) (nextCursor int) {
	return h.players.Scan(cursor, maxPlayerCount, func(owner *Player) {
		if !owner.Value.isUnranked {
			h.visitScores(owner, visit)
		}
	})
}

func (h *Holdings) visitScores(owner *Player, visit func(ScoreChange)) {
	for _, currency := range h.context.Currencies {
		if balance := h.GetBalance(owner, currency); balance > 0 {
			visit(ScoreChange{Account: owner.Key, Asset: currency, Kind: ScoreBalance, Value: balance})
		}
	}
	for currency, total := range h.stacks.AllFrom(h.getExtension(owner).sales, 0) {
		visit(ScoreChange{Account: owner.Key, Asset: catalog.AssetID(currency), Kind: ScoreSales, Value: int64(total)})
	}
}
