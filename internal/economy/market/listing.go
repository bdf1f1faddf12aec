package market

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// maxEventCount bounds the events that a listing keeps, besides its creation.
const maxEventCount = 16

// The tags of a listing record's optional fields.
const (
	listingTagBidSource = 1
	// supersededListing has the tags 2 to 5.
	listingTagClosesAtOffset = 6
	// listingTagSuspended ends only the Report of an open listing.
	listingTagSuspended = 7
)

// State is a listing's position in its life cycle. The values equal the API's.
type State uint8

// The listing states. All but StateOpen are terminal.
const (
	StateOpen State = iota + 1
	StateSold
	StateCancelled
	StateExpired
)

// Listing is the public, pointer-free part of a fixed-price offer or an auction.
type Listing struct {
	ID uint64
	// Version increases with every change.
	Version uint64
	// Seller is meaningless if DropID is set.
	Seller topology.PlayerID
	// DropID is set for an auctioned copy of a drop, which is minted when it is won.
	DropID   uint64
	State    State
	Asset    catalog.AssetID
	Currency catalog.AssetID
	// Quantity is what remains for sale, or remained when the listing ended unsold.
	Quantity int64
	Serial   uint64
	// UnitPrice is zero for an auction.
	UnitPrice int64
	Auction   command.AuctionTerms
	// HighestBidder is meaningless if HighestBid is zero.
	HighestBid    int64
	HighestBidder topology.PlayerID
	CreatedAt     hlc.Timestamp
	// ClosesAt is a lower bound of the time at which the listing expires.
	ClosesAt hlc.Timestamp
}

// Image is a listing with the attributes of its unique item.
type Image struct {
	Listing
	Attributes []byte
}

// IsAuction reports whether the listing takes bids.
func (l *Listing) IsAuction() bool { return l.UnitPrice == 0 }

// Append appends the listing's encoding to buffer.
func (l *Listing) Append(buffer []byte) []byte {
	buffer = records.AppendIntegers(command.AppendPlayer(buffer, l.Seller), l.ID, l.Version, l.DropID, uint64(l.State), uint64(l.Asset),
		uint64(l.Currency), uint64(l.Quantity), l.Serial, uint64(l.UnitPrice), uint64(l.HighestBid),
		uint64(l.CreatedAt), uint64(l.ClosesAt-l.CreatedAt))
	return command.AppendPlayer(l.Auction.Append(buffer), l.HighestBidder)
}

// Decode reads a value written by Append.
func (l *Listing) Decode(decoder *wire.Decoder) {
	l.Seller, l.ID, l.Version, l.DropID = command.ReadPlayer(decoder), decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	records.ReadInteger(decoder, &l.State)
	records.ReadInteger(decoder, &l.Asset)
	records.ReadInteger(decoder, &l.Currency)
	records.ReadInteger(decoder, &l.Quantity)
	records.ReadInteger(decoder, &l.Serial)
	records.ReadInteger(decoder, &l.UnitPrice)
	records.ReadInteger(decoder, &l.HighestBid)
	records.ReadInteger(decoder, &l.CreatedAt)
	l.ClosesAt = l.CreatedAt + hlc.Timestamp(decoder.ReadUvarint())
	l.Auction.Decode(decoder)
	l.HighestBidder = command.ReadPlayer(decoder)
}

// record is an open listing, keyed by its ID. A closed one is in the archive.
type record struct {
	Listing
	// counted is what countEscrow has last seen.
	counted         listedEscrow
	initialQuantity int64
	deposit         int64
	// closesAtOffset is ClosesAt minus the deadline, which is in open time.
	closesAtOffset hlc.Timestamp
	// latestDeadline caps the extension of an auction. It is in the same time as the deadline.
	latestDeadline int64
	// bidHoldID is the highest bidder's hold, on the bidder's shard.
	bidHoldID uint64
	// bidSource is 1 more than the shard that sent the highest bid, and zero for a bid of format.Version1.
	bidSource  uint64
	eventCount uint64
	// events has the last maxEventCount in their stored encoding, a quarter of their size, in Listings.events.
	events flat.Handle
	timer  flat.Handle
	supersededListing
	// saleFee is fixed at creation, so a catalog update never changes a seller's terms.
	saleFee catalog.BasisPoints
}

// Row is an open listing.
type Row = records.Row[record]

// getPublicListing returns the listing as reads and the search indexes show it.
func (r *record) getPublicListing() Listing {
	public := r.Listing
	public.ClosesAt = r.getPublicClosesAt()
	return public
}

func (r *record) getGoods(quantity int64) command.Amount {
	return command.Amount{Asset: r.Asset, Quantity: quantity, Serial: r.Serial}
}

func (r *record) getFunds(quantity int64) command.Amount {
	return command.Amount{Asset: r.Currency, Quantity: quantity}
}

func (r *record) getGoodsPosition() holdings.Position {
	return holdings.InEscrow(holdings.LocationListing, r.Seller, r.ID)
}

func (r *record) getDepositPosition() holdings.Position {
	return holdings.InEscrow(holdings.LocationDeposit, r.Seller, r.ID)
}

func (r *record) getBidPosition() holdings.Position {
	return holdings.InEscrow(holdings.LocationBid, r.HighestBidder, r.ID)
}

// visitEscrow visits no goods of a drop's auction, which are minted when it is won.
func (r *record) visitEscrow(visit func(holdings.Holding)) {
	if r.DropID == 0 {
		visit(holdings.NewHolding(r.getGoodsPosition(), r.getGoods(r.Quantity)))
	}
	visit(holdings.NewHolding(r.getDepositPosition(), r.getFunds(r.deposit)))
	visit(holdings.NewHolding(r.getBidPosition(), r.getFunds(r.HighestBid)))
}

// countEscrow brings the shard's held totals up to date with a listing's record.
func (l *Listings) countEscrow(value *record) {
	var current listedEscrow
	if value.State == StateOpen {
		if current.deposit, current.bid = value.deposit, value.HighestBid; value.DropID == 0 && value.Serial == 0 {
			current.stackQuantity = value.Quantity
		}
	}
	l.Holdings.CountListed(value.Asset, current.stackQuantity-value.counted.stackQuantity)
	l.Holdings.CountListed(value.Currency, current.deposit-value.counted.deposit)
	l.Holdings.CountListed(value.Currency, current.bid-value.counted.bid)
	value.counted = current
}

// listedEscrow is what a listing holds, apart from a unique item.
type listedEscrow struct{ stackQuantity, deposit, bid int64 }

// Event is a bid or a sale.
type Event struct {
	Timestamp       hlc.Timestamp
	Player          topology.PlayerID
	Quantity, Price int64
	IsSale          bool
}

func (e *Event) append(buffer []byte, createdAt hlc.Timestamp) []byte {
	buffer = records.AppendIntegers(buffer, uint64(e.Timestamp-createdAt), uint64(e.Quantity), uint64(e.Price))
	return wire.AppendBool(command.AppendPlayer(buffer, e.Player), e.IsSale)
}

func readEvent(decoder *wire.Decoder, createdAt hlc.Timestamp) Event {
	return Event{
		Timestamp: createdAt + hlc.Timestamp(decoder.ReadUvarint()),
		Quantity:  int64(decoder.ReadUvarint()), Price: int64(decoder.ReadUvarint()),
		Player: command.ReadPlayer(decoder), IsSale: decoder.ReadBool(),
	}
}

func (l *Listings) recordEvent(value *record, event Event) {
	l.eventBuffer = event.append(l.events.AppendContents(l.eventBuffer[:0], value.events), value.CreatedAt)
	kept := wire.NewDecoder(l.eventBuffer)
	if value.eventCount++; value.eventCount > maxEventCount {
		readEvent(&kept, 0)
	}
	l.events.Free(value.events)
	value.events = l.events.Store(kept.ReadFixed(kept.Len()))
}

// insertListing adds an open listing with terms. The caller gives it a deadline, and publishes it.
func (l *Listings) insertListing(terms *Listing) *record {
	value := &l.rows.Insert(terms.ID).Value
	value.Listing = *terms
	value.State, value.CreatedAt, value.initialQuantity = StateOpen, l.Clock.Now, value.Quantity
	return value
}

// publishListing ends a change to a listing. attributes is needed only if its
// item has left the shard. Consecutive changes to a hot listing coalesce.
func (l *Listings) publishListing(value *record, attributes []byte) {
	value.Version = l.GetNextVersion(value.Version)
	l.countEscrow(value)
	if value.Serial != 0 && value.DropID == 0 && value.State == StateOpen {
		attributes = l.Holdings.CopyAttributes(value.Serial)
	}
	if value.DropID != 0 && value.State == StateOpen && l.Drops.IsHidden(value.ID) {
		return
	}
	changes := l.Changes
	if last := len(changes) - 1; last >= 0 && changes[last].ID == value.ID {
		changes = changes[:last]
	}
	l.Changes = append(changes, Image{value.getPublicListing(), attributes})
}

// closeListing archives a listing whose escrow has been paid out. The caller
// has called Edit.
func (l *Listings) closeListing(target *Row, state State, attributes []byte) {
	value := &target.Value
	value.State = state
	l.publishListing(value, attributes)
	l.rules.removeDeadline(value)
	if value.DropID == 0 {
		l.Holdings.RemoveFromIndex(l.Holdings.FindPlayer(value.Seller.Account), holdings.IndexListings, value.ID)
	} else {
		l.Drops.ReportAuctionEnd(value.ID, state == StateSold)
	}
	l.Records.ArchiveObject(value.ID, l.encodeReport(target, attributes))
	l.events.Free(value.events)
	l.rows.Remove(target)
}

func (l *Listings) appendListing(buffer []byte, source *Row) []byte {
	value := &source.Value
	buffer = records.AppendIntegers(value.Append(buffer), uint64(value.initialQuantity), uint64(value.deposit),
		uint64(value.latestDeadline-int64(value.CreatedAt)), value.bidHoldID, uint64(value.saleFee), value.eventCount)
	buffer = l.events.AppendContents(buffer, value.events)
	buffer = wire.AppendOptional(buffer, listingTagBidSource, value.bidSource)
	return wire.AppendOptional(value.appendSuperseded(buffer), listingTagClosesAtOffset, uint64(value.closesAtOffset))
}

// decode reads what appendListing wrote, and passes each event to visit.
func (r *record) decode(decoder *wire.Decoder, visit func(Event)) {
	r.Decode(decoder)
	records.ReadInteger(decoder, &r.initialQuantity)
	records.ReadInteger(decoder, &r.deposit)
	r.latestDeadline = int64(r.CreatedAt) + int64(decoder.ReadUvarint())
	r.bidHoldID = decoder.ReadUvarint()
	records.ReadInteger(decoder, &r.saleFee)
	r.eventCount = decoder.ReadUvarint()
	for range min(r.eventCount, maxEventCount) {
		visit(readEvent(decoder, r.CreatedAt))
	}
	r.bidSource = decoder.ReadOptional(listingTagBidSource)
	r.decodeSuperseded(decoder)
	r.closesAtOffset = hlc.Timestamp(decoder.ReadOptional(listingTagClosesAtOffset))
}

func (l *Listings) loadListing(decoder *wire.Decoder, target *Row) {
	value := &target.Value
	l.eventBuffer = l.eventBuffer[:0]
	value.decode(decoder, func(event Event) { l.eventBuffer = event.append(l.eventBuffer, value.CreatedAt) })
	value.events = l.events.Store(l.eventBuffer)
	l.rules.loadDeadline(value)
	l.countEscrow(value)
	if value.DropID == 0 {
		l.Holdings.AddToIndex(l.Holdings.FindLoadedPlayer(decoder, value.Seller.Account), holdings.IndexListings, value.ID)
	}
}
