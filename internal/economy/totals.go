package economy

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"
	"slices"

	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/wire"
)

// Sum is an unsigned 128-bit total of quantities. It cannot overflow in practice.
type Sum struct{ High, Low uint64 }

// Add adds quantity, which may be negative.
func (s *Sum) Add(quantity int64) {
	var carry uint64
	s.Low, carry = bits.Add64(s.Low, uint64(quantity), 0)
	s.High += carry + uint64(quantity>>63)
}

// ToBigInt converts the sum.
func (s Sum) ToBigInt() *big.Int {
	value := new(big.Int).SetUint64(s.High)
	return value.Lsh(value, 64).Add(value, new(big.Int).SetUint64(s.Low))
}

// String formats the sum as a decimal integer.
func (s Sum) String() string { return s.ToBigInt().String() }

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
}

// GetHeld returns the quantity that the shard's inventories, claimable
// deliveries and escrow must hold, according to the totals.
func (t *Totals) GetHeld() *big.Int {
	held := t.Minted.ToBigInt()
	return held.Add(held, t.Received.ToBigInt()).Sub(held, t.Sunk.ToBigInt()).Sub(held, t.Sent.ToBigInt())
}

// GetTotals returns the totals of every asset that the shard has seen, by asset ID.
func (s *State) GetTotals() []Totals {
	totals := make([]Totals, 0, s.totals.rows.Len())
	for _, source := range s.totals.rows.All() {
		totals = append(totals, source.value)
	}
	slices.SortFunc(totals, func(a, b Totals) int { return cmp.Compare(a.Asset, b.Asset) })
	return totals
}

func (s *State) editTotals(asset catalog.AssetID) *Totals {
	target := s.totals.find(uint64(asset))
	if target == nil {
		target = s.totals.insert(uint64(asset))
		target.value.Asset = asset
	}
	return s.totals.edit(target)
}

func appendTotals(buffer []byte, source *row[Totals]) []byte {
	totals := &source.value
	return totals.Received.append(totals.Sent.append(totals.Sunk.append(totals.Minted.append(buffer))))
}

func loadTotals(decoder *wire.Decoder, target *row[Totals]) {
	target.value = Totals{catalog.AssetID(target.key), readSum(decoder), readSum(decoder), readSum(decoder), readSum(decoder)}
}
