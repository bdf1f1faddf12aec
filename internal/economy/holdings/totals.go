package holdings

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
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/records"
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

// GetPortion returns the lesser of the sum and the greatest int64.
func (s Sum) GetPortion() int64 {
	if s.High != 0 {
		return math.MaxInt64
	}
	return int64(min(s.Low, math.MaxInt64))
}

// Portions iterates over positive quantities that add up to the sum.
func (s Sum) Portions(yield func(int64) bool) {
	for s != (Sum{}) && yield(s.GetPortion()) {
		s.Add(-s.GetPortion())
	}
}

func (s Sum) append(buffer []byte) []byte { return records.AppendIntegers(buffer, s.High, s.Low) }

func readSum(decoder *wire.Decoder) Sum {
	return Sum{High: decoder.ReadUvarint(), Low: decoder.ReadUvarint()}
}

// Totals are a shard's running totals of one asset. Sent and Received count
// the value in messages to and from other shards.
type Totals struct {
	Asset                        catalog.AssetID
	Minted, Sunk, Sent, Received Sum
	// Debts is what the shard's players owe. It and held are set only in the copies that GetTotals and ScanTotals return.
	Debts, held Sum
}

// GetHeld returns the quantity in the shard's inventories, claimable deliveries
// and escrow. Sent and Received are counted from the messages themselves, so
// conservation can be checked online: it must equal Minted - Sunk + Received - Sent + Debts.
func (t *Totals) GetHeld() *big.Int { return t.held.ToBigInt() }

// FormatHeld formats the result of GetHeld as a decimal integer.
func (t *Totals) FormatHeld() string { return t.held.String() }

// IsBalanced reports whether the held quantity equals Minted - Sunk + Received - Sent + Debts.
func (t *Totals) IsBalanced() bool {
	inflow, outflow := t.Minted, t.held
	inflow.addSum(t.Received)
	inflow.addSum(t.Debts)
	outflow.addSum(t.Sunk)
	outflow.addSum(t.Sent)
	return inflow == outflow
}

func (h *Holdings) getHeld(asset catalog.AssetID) *Sum { return h.held.Put(uint32(asset)) }

func (h *Holdings) changeHeld(asset catalog.AssetID, change int64) { h.getHeld(asset).Add(change) }

// CountSent counts the amounts of a message to another shard.
func (h *Holdings) CountSent(amounts []command.Amount) {
	for index := range amounts {
		h.editTotals(amounts[index].Asset).Sent.Add(amounts[index].Quantity)
	}
}

// CountReceived counts the amounts of a message from another shard.
func (h *Holdings) CountReceived(amounts []command.Amount) {
	for index := range amounts {
		h.editTotals(amounts[index].Asset).Received.Add(amounts[index].Quantity)
	}
}

// GetTotals returns the totals of every asset that the shard has seen, by asset ID.
func (h *Holdings) GetTotals() []Totals {
	totals := make([]Totals, 0, h.totals.Len())
	h.ScanTotals(0, math.MaxInt, func(copied *Totals) { totals = append(totals, *copied) })
	slices.SortFunc(totals, func(a, b Totals) int { return cmp.Compare(a.Asset, b.Asset) })
	return totals
}

// SelectLedgerRules makes the ledger follow the context's rules.
func (h *Holdings) SelectLedgerRules() {
	if h.Ledger.SetRules(&h.context.Superseded); !h.context.Superseded.OmitsPrunedDebts {
		h.Ledger.ListDebts = h.listDebtTotals
	}
}

func (h *Holdings) listDebtTotals() (debts []ledger.AssetTotals) {
	h.ScanTotals(0, math.MaxInt, func(totals *Totals) {
		if totals.Debts.Low != 0 {
			debts = append(debts, ledger.AssetTotals{Asset: uint32(totals.Asset), Debt: totals.Debts.Low})
		}
	})
	slices.SortFunc(debts, func(a, b ledger.AssetTotals) int { return cmp.Compare(a.Asset, b.Asset) })
	return debts
}

// ScanTotals visits the totals of at most maxCount assets, with the cursors
// of records.Table.Scan. The Totals are valid only during the call.
func (h *Holdings) ScanTotals(cursor, maxCount int, visit func(*Totals)) (nextCursor int) {
	var copied Totals
	return h.totals.Scan(cursor, maxCount, func(source *records.Row[Totals]) {
		copied = source.Value
		copied.held = *h.getHeld(copied.Asset)
		if owed := h.owed.Find(uint32(copied.Asset)); owed != nil {
			copied.Debts = *owed
		}
		visit(&copied)
	})
}

func (h *Holdings) editTotals(asset catalog.AssetID) *Totals {
	cached := h.totalsRows.Put(uint32(asset))
	if *cached == 0 {
		row := h.totals.Find(uint64(asset))
		if row == nil {
			row = h.totals.Insert(uint64(asset))
			row.Value.Asset = asset
		}
		*cached = row.GetHandle()
	}
	return h.totals.Edit(h.totals.GetRow(*cached))
}

func appendTotals(buffer []byte, source *records.Row[Totals]) []byte {
	totals := &source.Value
	return totals.Received.append(totals.Sent.append(totals.Sunk.append(totals.Minted.append(buffer))))
}

func loadTotals(decoder *wire.Decoder, target *records.Row[Totals]) {
	target.Value = Totals{
		Asset:  catalog.AssetID(target.Key),
		Minted: readSum(decoder), Sunk: readSum(decoder), Sent: readSum(decoder), Received: readSum(decoder),
	}
}
