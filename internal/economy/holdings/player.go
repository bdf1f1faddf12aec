package holdings

import (
	"iter"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// Player is keyed by account number. It is 64 bytes, one cache line.
type Player = records.Row[PlayerRecord]

// PlayerRecord is the value of a Player. Call ChangePlayer before assigning a field.
type PlayerRecord struct {
	Version    uint64
	LeaseEpoch uint64
	// LedgerHead is the sequence number of the player's last ledger entry.
	LedgerHead uint64
	// stacks has the positive balances of currencies and stackable items.
	stacks flat.PackedMap
	// serials is IndexSerials, in Holdings.idSets.
	serials flat.Vector
	// extension is in Holdings.extensions, or zero until the player needs one.
	extension flat.Handle
	IsFrozen  bool
	// hasDebts says that Holdings.debts has a row for the player. It is not stored.
	hasDebts bool
	// hasAccount says the same of Holdings.accounts, and isUnranked that its row keeps the player off the leaderboards.
	hasAccount, isUnranked bool
}

// Index is a sorted set of IDs that each player has. It is not stored: the
// records that it refers to add themselves when they load.
type Index uint8

// The indexes.
const (
	IndexClaimableSerials Index = iota
	IndexListings
	// The holds are in two indexes, so that reading the few pending ones does not
	// scan thousands of leading bids.
	IndexPendingHolds
	IndexLeadingHolds
	IndexTradeOffers
	// IndexDrawEntries has the drops in which the player has an unsettled entry.
	IndexDrawEntries
	// IndexOrders has the pending and open orders.
	IndexOrders
	// IndexSerials has the available unique items. It follows the indexes that are in the extension.
	IndexSerials
	// The remaining indexes are in Holdings.sparseIndexes, so they cost nothing for a player who has none of their IDs.
	IndexReceivedMail
	IndexSentMail
	IndexInvitations
	indexCount
)

// playerExtension has the vectors that are empty for most players.
type playerExtension struct {
	// claimableStacks is in Holdings.sums.
	claimableStacks flat.Vector
	// sales has the lifetime proceeds by currency, in Holdings.stacks.
	sales flat.PackedMap
	// counts is in Holdings.counts; see ChangeCount.
	counts flat.Vector
	// heldFunds is in Holdings.sums; see ChangeHeldFunds.
	heldFunds flat.Vector
	// indexes are in Holdings.idSets.
	indexes [IndexSerials]flat.Vector
}

// emptyExtension never changes.
var emptyExtension playerExtension

// getExtension returns the extension of owner, for reading only.
func (h *Holdings) getExtension(owner *Player) *playerExtension {
	if owner.Value.extension == 0 {
		return &emptyExtension
	}
	return h.extensions.Get(owner.Value.extension)
}

// editExtension returns the extension of owner, which it allocates on first use.
func (h *Holdings) editExtension(owner *Player) *playerExtension {
	if owner.Value.extension == 0 {
		owner.Value.extension, _ = h.extensions.Allocate()
	}
	return h.extensions.Get(owner.Value.extension)
}

// ExpectPlayers lets FindPlayer return two players, which may be nil, without a lookup.
func (h *Holdings) ExpectPlayers(owner, partner *Player) {
	h.expectedOwner, h.expectedPartner = owner, partner
}

// FindPlayer returns nil if account does not exist.
func (h *Holdings) FindPlayer(account uint64) *Player {
	if owner := h.expectedOwner; owner != nil && owner.Key == account {
		return owner
	}
	if partner := h.expectedPartner; partner != nil && partner.Key == account {
		return partner
	}
	return h.players.Find(account)
}

// Players iterates over the shard's players.
func (h *Holdings) Players() iter.Seq[*Player] { return h.players.All }

// CountPlayers returns the number of the shard's players.
func (h *Holdings) CountPlayers() int { return h.players.Len() }

// ChangePlayer must precede each change to a player's stored fields or value.
// It increments the version, and returns owner.
func (h *Holdings) ChangePlayer(owner *Player) *Player {
	h.players.Edit(owner).Version = h.context.GetNextVersion(owner.Value.Version)
	return owner
}

// CreateOrChangePlayer is ChangePlayer, and creates account if owner is nil.
func (h *Holdings) CreateOrChangePlayer(owner *Player, account uint64) *Player {
	if owner == nil {
		owner = h.players.Insert(account)
	}
	return h.ChangePlayer(owner)
}

func (h *Holdings) getIndex(owner *Player, index Index) flat.Vector {
	switch {
	case index < IndexSerials:
		return h.getExtension(owner).indexes[index]
	case index == IndexSerials:
		return owner.Value.serials
	}
	ids, _ := h.sparseIndexes[index].Get(owner.Key)
	return ids
}

func (h *Holdings) editIndex(owner *Player, index Index) *flat.Vector {
	if index == IndexSerials {
		return &owner.Value.serials
	}
	return &h.editExtension(owner).indexes[index]
}

// AddToIndex adds id to an index of owner.
func (h *Holdings) AddToIndex(owner *Player, index Index, id uint64) {
	if index <= IndexSerials {
		h.idSets.Put(h.editIndex(owner, index), id)
		return
	}
	h.AddToSparseIndex(owner.Key, index, id)
}

// AddToSparseIndex is AddToIndex for an index above IndexSerials. The player of account need not exist yet.
func (h *Holdings) AddToSparseIndex(account uint64, index Index, id uint64) {
	ids, _ := h.sparseIndexes[index].Get(account)
	h.idSets.Put(&ids, id)
	h.sparseIndexes[index].Set(account, ids)
}

// RemoveFromIndex reverses AddToIndex.
func (h *Holdings) RemoveFromIndex(owner *Player, index Index, id uint64) {
	if index <= IndexSerials {
		h.idSets.Delete(h.editIndex(owner, index), id)
		return
	}
	h.RemoveFromSparseIndex(owner.Key, index, id)
}

// RemoveFromSparseIndex reverses AddToSparseIndex.
func (h *Holdings) RemoveFromSparseIndex(account uint64, index Index, id uint64) {
	ids, _ := h.sparseIndexes[index].Get(account)
	if h.idSets.Delete(&ids, id); ids.Len() == 0 {
		h.sparseIndexes[index].Delete(account)
	} else {
		h.sparseIndexes[index].Set(account, ids)
	}
}

// CountIndexedIDs returns the size of an index of owner.
func (h *Holdings) CountIndexedIDs(owner *Player, index Index) int {
	return h.getIndex(owner, index).Len()
}

// IndexedIDs iterates over an index of owner, from firstID on.
func (h *Holdings) IndexedIDs(owner *Player, index Index, firstID uint64) iter.Seq2[uint64, *struct{}] {
	return func(yield func(uint64, *struct{}) bool) { h.visitIndex(owner, index, firstID, yield) }
}

// AppendIndexedIDs appends the first maxCount IDs of an index of owner from firstID on.
func (h *Holdings) AppendIndexedIDs(ids []uint64, owner *Player, index Index, firstID uint64, maxCount int) []uint64 {
	h.idSets.VisitBlocks(&h.context.PrefetchQueue, h.getIndex(owner, index), firstID, maxCount, func(entries []flat.Entry[uint64, struct{}]) {
		for _, entry := range entries {
			ids = append(ids, entry.Key)
		}
	})
	return ids
}

// The iterators only wrap these methods, so that they are inlined and a loop over them does not allocate.

func (h *Holdings) visitIndex(owner *Player, index Index, firstID uint64, yield func(uint64, *struct{}) bool) {
	if ids := h.getIndex(owner, index); ids.Len() > 0 {
		h.idSets.AllFrom(ids, firstID)(yield)
	}
}

func (h *Holdings) visitSums(sums flat.Vector, firstAsset catalog.AssetID, yield func(catalog.AssetID, *Sum) bool) {
	if sums.Len() > 0 {
		h.sums.AllFrom(sums, firstAsset)(yield)
	}
}

// ChangeHeldFunds maintains the sum of owner's funds that requests and bids have
// taken to other keys. Like an Index, it is a view of value that is elsewhere.
func (h *Holdings) ChangeHeldFunds(owner *Player, currency catalog.AssetID, change int64) {
	if change != 0 {
		h.addToSum(&h.editExtension(owner).heldFunds, currency, change)
	}
}

// HeldFunds iterates over the sums of ChangeHeldFunds, by currency ID.
func (h *Holdings) HeldFunds(owner *Player) iter.Seq2[catalog.AssetID, *Sum] {
	return func(yield func(catalog.AssetID, *Sum) bool) { h.visitSums(h.getExtension(owner).heldFunds, 0, yield) }
}

// GetCount returns the counter of ChangeCount.
func (h *Holdings) GetCount(owner *Player, objectID uint64) uint32 {
	if count := h.counts.Get(h.getExtension(owner).counts, objectID); count != nil {
		return *count
	}
	return 0
}

// ChangeCount changes a counter that the record of owner, whose change has
// begun, stores for objectID.
func (h *Holdings) ChangeCount(owner *Player, objectID uint64, change int32) (previous, current uint32) {
	counts := &h.editExtension(owner).counts
	count := h.counts.Put(counts, objectID)
	previous, current = *count, *count+uint32(change)
	if *count = current; current == 0 {
		h.counts.Delete(counts, objectID)
	}
	return previous, current
}

// addToSum changes one entry of a vector in Holdings.sums, and deletes it at zero.
func (h *Holdings) addToSum(sums *flat.Vector, asset catalog.AssetID, quantity int64) {
	sum := h.sums.Put(sums, asset)
	if sum.Add(quantity); *sum == (Sum{}) {
		h.sums.Delete(sums, asset)
	}
}
