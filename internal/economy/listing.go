package economy

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// maxListingEventCount bounds the events that a listing keeps, besides its creation.
const maxListingEventCount = 16

// The tags of a listing record's optional fields.
const listingTagBidSource = 1

// ListingState is a listing's position in its life cycle. The values equal the API's.
type ListingState uint8

// The listing states. All but ListingOpen are terminal.
const (
	ListingOpen ListingState = iota + 1
	ListingSold
	ListingCancelled
	ListingExpired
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
	State    ListingState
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
	ClosesAt      hlc.Timestamp
}

// ListingImage is a listing with the attributes of its unique item.
type ListingImage struct {
	Listing
	Attributes []byte
}

// IsAuction reports whether the listing takes bids.
func (l *Listing) IsAuction() bool { return l.UnitPrice == 0 }

// Append appends the listing's encoding to buffer.
func (l *Listing) Append(buffer []byte) []byte {
	buffer = appendIntegers(command.AppendPlayer(buffer, l.Seller), l.ID, l.Version, l.DropID, uint64(l.State), uint64(l.Asset),
		uint64(l.Currency), uint64(l.Quantity), l.Serial, uint64(l.UnitPrice), uint64(l.HighestBid),
		uint64(l.CreatedAt), uint64(l.ClosesAt-l.CreatedAt))
	return command.AppendPlayer(l.Auction.Append(buffer), l.HighestBidder)
}

// Decode reads a value written by Append.
func (l *Listing) Decode(decoder *wire.Decoder) {
	l.Seller, l.ID, l.Version, l.DropID = command.ReadPlayer(decoder), decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	readInteger(decoder, &l.State)
	readInteger(decoder, &l.Asset)
	readInteger(decoder, &l.Currency)
	readInteger(decoder, &l.Quantity)
	readInteger(decoder, &l.Serial)
	readInteger(decoder, &l.UnitPrice)
	readInteger(decoder, &l.HighestBid)
	readInteger(decoder, &l.CreatedAt)
	l.ClosesAt = l.CreatedAt + hlc.Timestamp(decoder.ReadUvarint())
	l.Auction.Decode(decoder)
	l.HighestBidder = command.ReadPlayer(decoder)
}

// listing is an open listing, keyed by its ID. A closed one is in the archive.
type listing struct {
	Listing
	initialQuantity int64
	deposit         int64
	// latestClosesAt caps the extension of an auction.
	latestClosesAt hlc.Timestamp
	// bidHoldID is the highest bidder's hold, on the bidder's shard.
	bidHoldID uint64
	// bidSource is 1 more than the shard that sent the highest bid, and zero for a bid of format.Version1.
	bidSource uint64
	// events is keyed by a sequence number, in State.events.
	events     flat.Vector
	eventCount uint64
	timer      flat.Handle
	// saleFee is fixed at creation, so a catalog update never changes a seller's terms.
	saleFee catalog.BasisPoints
	// counted is the escrow that State.held includes.
	counted listingEscrow
}

type listingEscrow struct{ stackQuantity, deposit, bid int64 }

type listingRow = row[listing]

// listingEvent is a bid or a sale.
type listingEvent struct {
	timestamp       hlc.Timestamp
	player          topology.PlayerID
	quantity, price int64
	isSale          bool
}

func (s *State) recordListingEvent(value *listing, event listingEvent) {
	value.eventCount++
	if value.events.Len() == maxListingEventCount {
		s.events.Delete(&value.events, value.eventCount-maxListingEventCount)
	}
	*s.events.Put(&value.events, value.eventCount) = event
}

// openListing indexes and publishes a listing whose fields are set.
func (s *State) openListing(target *listingRow, closesAt hlc.Timestamp) {
	value := &target.value
	value.ID, value.State, value.CreatedAt, value.initialQuantity = target.key, ListingOpen, s.clock.Now, value.Quantity
	s.scheduleListing(value, closesAt)
	s.publishListing(value, nil)
}

// scheduleListing sets the closing time, and the cap on extensions after it.
func (s *State) scheduleListing(value *listing, closesAt hlc.Timestamp) {
	value.latestClosesAt = addMilliseconds(closesAt, value.Auction.MaxExtensionMilliseconds)
	s.setListingDeadline(value, closesAt)
}

func (s *State) setListingDeadline(value *listing, closesAt hlc.Timestamp) {
	s.timers.Remove(value.timer)
	value.ClosesAt = closesAt
	value.timer = s.timers.Add(flat.Timer{Deadline: closesAt, ID: value.ID, Kind: timerListing})
}

// publishListing ends a change to a listing. attributes is needed only if its
// item has left the shard. Consecutive changes to a hot listing coalesce.
func (s *State) publishListing(value *listing, attributes []byte) {
	value.Version++
	s.countListingEscrow(value)
	if value.Serial != 0 && value.DropID == 0 && value.State == ListingOpen {
		attributes = s.copyAttributes(s.items.find(value.Serial).value.attributes)
	}
	changes := s.output.ListingChanges
	if last := len(changes) - 1; last >= 0 && changes[last].ID == value.ID {
		changes = changes[:last]
	}
	s.output.ListingChanges = append(changes, ListingImage{value.Listing, attributes})
}

func (s *State) countListingEscrow(value *listing) {
	var current listingEscrow
	if value.State == ListingOpen {
		if current.deposit, current.bid = value.deposit, value.HighestBid; value.Serial == 0 {
			current.stackQuantity = value.Quantity
		}
	}
	s.held.addQuantity(value.Asset, current.stackQuantity-value.counted.stackQuantity)
	s.held.addQuantity(value.Currency, current.deposit-value.counted.deposit)
	s.held.addQuantity(value.Currency, current.bid-value.counted.bid)
	value.counted = current
}

// closeListing archives a listing whose escrow has been paid out. The caller
// has called edit.
func (s *State) closeListing(target *listingRow, state ListingState, attributes []byte) {
	value := &target.value
	value.State = state
	s.publishListing(value, attributes)
	s.timers.Remove(value.timer)
	if value.DropID == 0 {
		s.idSets.Delete(&s.editExtension(&s.findPlayer(value.Seller.Account).value).listingIDs, value.ID)
	}
	s.checkpoint.valueBuffer = s.appendListingReport(s.checkpoint.valueBuffer[:0], target, attributes)
	s.archiveObject(value.ID, s.checkpoint.valueBuffer)
	s.events.Clear(&value.events)
	s.listings.remove(target)
}

// appendListingReport encodes what a read of a listing shows; see decodeListingReport.
func (s *State) appendListingReport(buffer []byte, source *listingRow, attributes []byte) []byte {
	return s.appendListing(wire.AppendBytes(binary.AppendUvarint(buffer, uint64(s.clock.Now)), attributes), source)
}

func (s *State) appendListing(buffer []byte, source *listingRow) []byte {
	value := &source.value
	buffer = appendIntegers(value.Append(buffer), uint64(value.initialQuantity), uint64(value.deposit),
		uint64(value.latestClosesAt-value.CreatedAt), value.bidHoldID, uint64(value.saleFee), value.eventCount)
	for _, event := range s.events.All(value.events) {
		buffer = appendIntegers(buffer, uint64(event.timestamp-value.CreatedAt), uint64(event.quantity), uint64(event.price))
		buffer = wire.AppendBool(command.AppendPlayer(buffer, event.player), event.isSale)
	}
	return wire.AppendOptional(buffer, listingTagBidSource, value.bidSource)
}

// decode reads what appendListing wrote, and passes each event to visit.
func (l *listing) decode(decoder *wire.Decoder, visit func(sequence uint64, event listingEvent)) {
	l.Decode(decoder)
	readInteger(decoder, &l.initialQuantity)
	readInteger(decoder, &l.deposit)
	l.latestClosesAt = l.CreatedAt + hlc.Timestamp(decoder.ReadUvarint())
	l.bidHoldID = decoder.ReadUvarint()
	readInteger(decoder, &l.saleFee)
	l.eventCount = decoder.ReadUvarint()
	for remaining := min(l.eventCount, maxListingEventCount); remaining > 0; remaining-- {
		visit(l.eventCount-remaining+1, listingEvent{
			timestamp: l.CreatedAt + hlc.Timestamp(decoder.ReadUvarint()),
			quantity:  int64(decoder.ReadUvarint()), price: int64(decoder.ReadUvarint()),
			player: command.ReadPlayer(decoder), isSale: decoder.ReadBool(),
		})
	}
	l.bidSource = decoder.ReadOptional(listingTagBidSource)
}

func (s *State) loadListing(decoder *wire.Decoder, target *listingRow) {
	value := &target.value
	value.decode(decoder, func(sequence uint64, event listingEvent) { *s.events.Put(&value.events, sequence) = event })
	s.setListingDeadline(value, value.ClosesAt)
	s.countListingEscrow(value)
	if value.DropID == 0 {
		s.idSets.Put(&s.editExtension(s.findLoadedPlayer(decoder, value.Seller.Account)).listingIDs, value.ID)
	}
}
