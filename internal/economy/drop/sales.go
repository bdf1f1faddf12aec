package drop

import (
	"cmp"
	"iter"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/inheritance"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// SaleBook delivers the copies that this shard's players have bought, and records and reverses those sales.
type SaleBook struct {
	*admission
	rows records.Table[Sale]
}

func newSaleBook(players *admission) *SaleBook {
	s := &SaleBook{admission: players}
	s.rows.Register(&s.Records, recordSale, records.Codec[Sale]{Append: appendSale, Load: s.loadSale})
	return s
}

// reasonDrop is the ledger reason of a copy's mint and of its price's sink.
var reasonDrop = []byte("drop")

// DeliverCopy sinks the price out of the settlement's refund and mints the copy,
// on the buyer's shard, so that both are in the buyer's ledger.
func (s *SaleBook) DeliverCopy(buyer *holdings.Player, target uint64, settlement *message.Settlement) {
	settlement.Refund[0].Quantity -= settlement.Result.GetPrice()
	s.sellCopy(buyer, target, holdings.InMessage(settlement.Player), settlement.Result.GetSerial(), settlement.Result.GetPrice())
	s.olderAuctions.countDelivery(target, settlement)
}

// sellCopy sinks price out of payment, and mints a copy. target is the drop or its auction.
func (s *SaleBook) sellCopy(buyer *holdings.Player, target uint64, payment holdings.Position, serial uint64, price int64) {
	parent := s.findByTarget(target)
	cause := holdings.Cause{Kind: ledger.KindSink, Reference: target, Reason: reasonDrop}
	s.Holdings.Move(payment, holdings.InSupply(buyer), &command.Amount{Asset: parent.Currency, Quantity: price}, &cause)
	cause.Kind = ledger.KindMint
	s.Holdings.Move(holdings.InSupply(buyer), holdings.InInventory(buyer), &command.Amount{Asset: parent.Terms.Item, Quantity: 1, Serial: serial}, &cause)
	sold := Sale{Account: buyer.Key, Price: price}
	if target != parent.findTargetOfSerial(s.Layout, serial) {
		sold.auctionID = target
	}
	s.recordSale(parent, serial, sold)
}

// reasonReversal is the ledger reason of a reversal's sink and mint.
var reasonReversal = []byte("drop_reversal")

// Sale is a copy that a player of this shard has received, keyed by its serial.
// A drop of format.Version1 records neither its sales nor its demand.
type Sale struct {
	dropID     uint64
	Account    uint64
	Price      int64
	IsReversed bool
	// auctionID is set for an auctioned copy whose serial is from after a restore.
	auctionID uint64
}

// saleTagAuction is the tag of a sale record's optional field.
const saleTagAuction = 1

// findTargetOfSerial returns the auction that was created with serial, or else the drop's ID.
func (d *Definition) findTargetOfSerial(worldLayout topology.Layout, serial uint64) uint64 {
	if copyIndex := serial - d.FirstSerial - uint64(d.Terms.StockCount); copyIndex < uint64(d.Terms.AuctionCount) {
		return d.GetAuctionListingID(worldLayout, int(copyIndex))
	}
	return d.ID
}

func (s *SaleBook) recordSale(parent *Drop, serial uint64, sold Sale) {
	if sold.dropID = parent.ID; !parent.IsOfVersion1() {
		s.rows.Insert(serial).Value = sold
		parent.indexSale(serial)
	}
}

func (d *Drop) indexSale(serial uint64) {
	index, _ := slices.BinarySearch(d.soldSerials, serial)
	d.soldSerials = slices.Insert(d.soldSerials, index, serial)
}

// CountSales returns the number of copies that this shard's players have received.
func (d *Drop) CountSales() int { return len(d.soldSerials) }

// Iterate iterates over the sales to this shard's players, by serial, from firstSerial on.
func (s *SaleBook) Iterate(target *Drop, firstSerial uint64) iter.Seq2[uint64, Sale] {
	return func(yield func(uint64, Sale) bool) {
		index, _ := slices.BinarySearch(target.soldSerials, firstSerial)
		for _, serial := range target.soldSerials[index:] {
			if !yield(serial, s.rows.Find(serial).Value) {
				return
			}
		}
	}
}

// findReversible returns nil unless account has bought the copy with serial from dropID, and that sale is not reversed.
func (s *SaleBook) findReversible(account, dropID, serial uint64) *records.Row[Sale] {
	if sold := s.rows.Find(serial); sold != nil && sold.Value.dropID == dropID && sold.Value.Account == account && !sold.Value.IsReversed {
		return sold
	}
	return nil
}

// ReportSale returns the reversible sale of serial to buyer, or zero.
func (s *SaleBook) ReportSale(buyer topology.PlayerID, dropID, serial uint64) inheritance.Target {
	if sold := s.findReversible(buyer.Account, dropID, serial); sold != nil {
		return inheritance.Target{Owner: buyer, Price: sold.Value.Price, AuctionID: sold.Value.auctionID}
	}
	return inheritance.Target{}
}

// applyReversal applies a message.CreditReversal. Until then the copy's absence prevents a second reversal.
func (s *SaleBook) applyReversal(credit *message.Credit) error {
	decoder := wire.NewDecoder(credit.Details)
	if sold := s.rows.Find(decoder.ReadUvarint()); sold != nil {
		s.rows.Edit(sold).IsReversed = true
	}
	return decoder.Err()
}

// executeReversal sinks a copy and mints its price. The copy does not return to the stock.
func (s *SaleBook) executeReversal(request *command.Command, buyer *holdings.Player) command.Result {
	own, sale := s.findReversible(buyer.Key, request.Target, request.Serial), s.ReportSale(request.Player, request.Target, request.Serial)
	if own == nil {
		var result command.Result
		if sale, result = s.Holdings.FindInheritedTarget(request, buyer, command.CodeSaleNotFound); result.Code != 0 {
			return result
		}
	}
	parent, from := s.Find(request.Target), holdings.InInventory(buyer)
	if parent == nil { // The drop has reached the earlier ID's shard first.
		return command.NewResult(command.CodeUnavailable)
	}
	item := command.Amount{Asset: parent.Terms.Item, Quantity: 1, Serial: request.Serial}
	switch held, _ := s.Holdings.FindItem(request.Serial); {
	case held.Player != request.Player, held.Location != holdings.LocationAvailable && held.Location != holdings.LocationClaimable:
		return command.NewMissingItemResult(&item)
	case held.Location == holdings.LocationClaimable:
		from = holdings.InClaimable(buyer)
	}
	s.Holdings.ChangePlayer(buyer)
	cause := holdings.Cause{Kind: ledger.KindSink, Reference: parent.ID, Reason: reasonReversal}
	s.Holdings.Move(from, holdings.InSupply(buyer), &item, &cause)
	cause.Kind = ledger.KindMint
	s.Holdings.Move(holdings.InSupply(buyer), holdings.InInventory(buyer), &command.Amount{Asset: parent.Currency, Quantity: sale.Price}, &cause)
	if own != nil {
		s.rows.Edit(own).IsReversed = true
	} else {
		s.Messages.SendCredit(outbox.LaneTransfer, &message.Credit{
			Kind: message.CreditReversal, Recipient: sale.Owner, Counterparty: request.Player, Details: records.AppendIntegers(nil, request.Serial),
		})
	}
	s.ChangeClaimCount(buyer, cmp.Or(sale.AuctionID, parent.findTargetOfSerial(s.Layout, request.Serial)), -1)
	return command.NewGoodsResult(request.Serial, sale.Price)
}

func appendSale(buffer []byte, source *records.Row[Sale]) []byte {
	value := &source.Value
	buffer = wire.AppendBool(records.AppendIntegers(buffer, value.dropID, value.Account, uint64(value.Price)), value.IsReversed)
	return wire.AppendOptional(buffer, saleTagAuction, value.auctionID)
}

func (s *SaleBook) loadSale(decoder *wire.Decoder, target *records.Row[Sale]) {
	target.Value = Sale{decoder.ReadUvarint(), decoder.ReadUvarint(), int64(decoder.ReadUvarint()), decoder.ReadBool(), decoder.ReadOptional(saleTagAuction)}
	if parent := s.Find(target.Value.dropID); parent != nil {
		parent.indexSale(target.Key)
	} else {
		decoder.Fail()
	}
}
