package economy

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"
	"slices"
	"strconv"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// Sum is an unsigned 128-bit total of quantities. It cannot overflow in practice.
type Sum struct{ High, Low uint64 }

// Add adds quantity, which may be negative.
func (s *Sum) Add(quantity int64) { s.addSum(extendSign(quantity)) }

func extendSign(quantity int64) Sum { return Sum{High: uint64(quantity >> 63), Low: uint64(quantity)} }

func (s *Sum) addSum(other Sum) {
	var carry uint64
	s.Low, carry = bits.Add64(s.Low, other.Low, 0)
	s.High += other.High + carry
}

// ToBigInt converts the sum.
func (s Sum) ToBigInt() *big.Int {
	value := new(big.Int).SetUint64(s.High)
	return value.Lsh(value, 64).Add(value, new(big.Int).SetUint64(s.Low))
}

// String formats the sum as a decimal integer.
func (s Sum) String() string {
	if s.High == 0 {
		return strconv.FormatUint(s.Low, 10)
	}
	return s.ToBigInt().String()
}

// getPortion returns the lesser of the sum and the greatest int64.
func (s Sum) getPortion() int64 {
	if s.High != 0 {
		return math.MaxInt64
	}
	return int64(min(s.Low, math.MaxInt64))
}

// portions iterates over positive quantities that add up to the sum.
func (s Sum) portions(yield func(int64) bool) {
	for s != (Sum{}) && yield(s.getPortion()) {
		s.Add(-s.getPortion())
	}
}

func (s Sum) append(buffer []byte) []byte { return appendIntegers(buffer, s.High, s.Low) }

func readSum(decoder *wire.Decoder) Sum {
	return Sum{High: decoder.ReadUvarint(), Low: decoder.ReadUvarint()}
}

// Totals are a shard's running totals of one asset. Sent and Received count
// the value in messages to and from other shards.
type Totals struct {
	Asset                        catalog.AssetID
	Minted, Sunk, Sent, Received Sum
	// held is set only in the copies that GetTotals and ScanTotals return.
	held Sum
}

// GetHeld returns the quantity in the shard's inventories, claimable deliveries
// and escrow. It is counted independently of the other totals, so conservation
// can be checked online: it must equal Minted - Sunk + Received - Sent.
func (t *Totals) GetHeld() *big.Int { return t.held.ToBigInt() }

// FormatHeld formats the result of GetHeld as a decimal integer.
func (t *Totals) FormatHeld() string { return t.held.String() }

// IsBalanced reports whether the held quantity equals Minted - Sunk + Received - Sent.
func (t *Totals) IsBalanced() bool {
	inflow, outflow := t.Minted, t.held
	inflow.addSum(t.Received)
	outflow.addSum(t.Sunk)
	outflow.addSum(t.Sent)
	return inflow == outflow
}

// heldSums counts the value in a shard's records, by asset. It is updated where
// a record changes, never where value is minted, sunk or sent, and Load
// recomputes it from the records.
type heldSums struct {
	sums flat.SparseArray[Sum]
}

func (h *heldSums) getSum(asset catalog.AssetID) *Sum { return h.sums.Put(uint32(asset)) }

func (h *heldSums) addQuantity(asset catalog.AssetID, quantity int64) { h.getSum(asset).Add(quantity) }

func (h *heldSums) addSum(asset catalog.AssetID, change Sum) { h.getSum(asset).addSum(change) }

// addStacks counts the amounts that are not unique items; the item table counts those.
func (h *heldSums) addStacks(amounts []command.Amount, sign int64) {
	for _, amount := range amounts {
		if amount.Serial == 0 {
			h.addQuantity(amount.Asset, sign*amount.Quantity)
		}
	}
}

// GetTotals returns the totals of every asset that the shard has seen, by asset ID.
func (s *State) GetTotals() []Totals {
	totals := make([]Totals, 0, s.totals.rows.Len())
	s.ScanTotals(0, math.MaxInt, func(copied *Totals) { totals = append(totals, *copied) })
	slices.SortFunc(totals, func(a, b Totals) int { return cmp.Compare(a.Asset, b.Asset) })
	return totals
}

// ScanTotals visits the totals of at most maxCount assets, with cursors like those
// of ScanListings. The Totals are valid only during the call.
func (s *State) ScanTotals(cursor, maxCount int, visit func(*Totals)) (nextCursor int) {
	var copied Totals
	return scanRows(&s.totals, cursor, maxCount, func(source *row[Totals]) {
		copied = source.value
		copied.held = *s.held.getSum(copied.Asset)
		visit(&copied)
	})
}

func (s *State) editTotals(asset catalog.AssetID) *Totals {
	cached := s.totalsRows.Put(uint32(asset))
	if *cached == nil {
		if *cached = s.totals.find(uint64(asset)); *cached == nil {
			*cached = s.totals.insert(uint64(asset))
			(*cached).value.Asset = asset
		}
	}
	return s.totals.edit(*cached)
}

func appendTotals(buffer []byte, source *row[Totals]) []byte {
	totals := &source.value
	return totals.Received.append(totals.Sent.append(totals.Sunk.append(totals.Minted.append(buffer))))
}

func loadTotals(decoder *wire.Decoder, target *row[Totals]) {
	target.value = Totals{
		Asset:  catalog.AssetID(target.key),
		Minted: readSum(decoder), Sunk: readSum(decoder), Sent: readSum(decoder), Received: readSum(decoder),
	}
}
