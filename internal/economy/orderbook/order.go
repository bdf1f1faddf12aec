package orderbook

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// State is an order's position in its life cycle. The values are part of the stored format.
type State uint8

// The states. All but the first two are terminal.
const (
	// StatePending awaits the book's first decision.
	StatePending State = iota
	StateOpen
	StateFilled
	// StateCancelled is also that of an order whose remainder has returned at once.
	StateCancelled
	StateExpired
	StateRejected
)

var stateNames = map[State]string{
	StatePending: "pending", StateOpen: "open", StateFilled: "filled", StateCancelled: "cancelled", StateExpired: "expired", StateRejected: "rejected",
}

// String returns the state's name in the API.
func (s State) String() string { return stateNames[s] }

// archiveMarker starts the archived record of an order. That of a trade, whose IDs are from the same sequence, starts with a trade.State.
const archiveMarker = 0x80

// Order is what a player's own shard knows of an order. Like a hold, it is a view of value that is elsewhere.
type Order struct {
	Account uint64
	Terms
	// TotalPrice is that of FilledQuantity, before the fee.
	FilledQuantity, TotalPrice int64
	// CreatedAt is the timestamp of the book's first decision, and ExpiresAt a lower bound in the time of its cell.
	CreatedAt, ExpiresAt hlc.Timestamp
	// saleFee is fixed at creation, so a catalog update never changes a seller's terms.
	saleFee catalog.BasisPoints
	State   State
}

// GetRestingQuantity returns the units that wait on the book.
func (o *Order) GetRestingQuantity() int64 {
	if o.State != StateOpen {
		return 0
	}
	return o.Quantity - o.FilledQuantity
}

// GetFee returns the fees of all fills so far. They sum to the rate of TotalPrice, rounded up, however it was split.
func (o *Order) GetFee() int64 {
	if !o.IsSell {
		return 0
	}
	return o.saleFee.ApplyRoundedUp(o.TotalPrice)
}

func (o *Order) append(buffer []byte) []byte {
	return records.AppendIntegers(o.Terms.append(buffer), o.Account, uint64(o.FilledQuantity), uint64(o.TotalPrice),
		uint64(o.CreatedAt), uint64(o.ExpiresAt), uint64(o.saleFee), uint64(o.State))
}

func (o *Order) decode(decoder *wire.Decoder) {
	o.Terms.decode(decoder)
	o.Account = decoder.ReadUvarint()
	records.ReadInteger(decoder, &o.FilledQuantity)
	records.ReadInteger(decoder, &o.TotalPrice)
	records.ReadInteger(decoder, &o.CreatedAt)
	records.ReadInteger(decoder, &o.ExpiresAt)
	records.ReadInteger(decoder, &o.saleFee)
	records.ReadInteger(decoder, &o.State)
}

// IsArchivedOrder reports whether the archived record of an ID of objectid.Order, which may be nil, is an order's.
func IsArchivedOrder(record []byte) bool { return len(record) > 0 && record[0] == archiveMarker }

// DecodeArchivedOrder takes a record that IsArchivedOrder accepts.
func DecodeArchivedOrder(record []byte) (order Order, err error) {
	decoder := wire.NewDecoder(record[1:])
	order.decode(&decoder)
	return order, decoder.Err()
}

func (o *Orders) registerRecords() {
	o.rows.Register(&o.Records, recordOrder, records.Codec[Order]{
		Append: func(buffer []byte, source *orderRow) []byte { return source.Value.append(buffer) },
		Load: func(decoder *wire.Decoder, target *orderRow) {
			target.Value.decode(decoder)
			o.indexOrder(o.Holdings.FindLoadedPlayer(decoder, target.Value.Account), target)
		},
	})
}

func (o *Orders) indexOrder(owner *holdings.Player, target *orderRow) {
	if o.Holdings.AddToIndex(owner, holdings.IndexOrders, target.Key); target.Value.State == StatePending {
		o.changePendingCount(target.Value.Market, 1)
	}
}

// archiveIfEnded follows each change of an order.
func (o *Orders) archiveIfEnded(owner *holdings.Player, target *orderRow) {
	if target.Value.State == StateOpen {
		return
	}
	o.buffer = target.Value.append(append(o.buffer[:0], archiveMarker))
	o.Records.ArchiveObject(target.Key, o.buffer)
	o.Holdings.RemoveFromIndex(owner, holdings.IndexOrders, target.Key)
	o.rows.Remove(target)
}

// Find returns a pending or open order of one of the shard's players, or nil.
func (o *Orders) Find(id uint64) *Order {
	if source := o.rows.Find(id); source != nil {
		return &source.Value
	}
	return nil
}

// OpenIDs iterates over the IDs that Find knows.
func (o *Orders) OpenIDs(yield func(uint64) bool) {
	o.rows.All(func(source *orderRow) bool { return yield(source.Key) })
}
