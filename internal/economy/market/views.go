package market

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
)

// Len returns the number of open listings.
func (l *Listings) Len() int { return l.rows.Len() }

// VisitEscrow implements module.EscrowHolder.
func (l *Listings) VisitEscrow(visit func(holdings.Holding)) {
	for source := range l.rows.All {
		source.Value.visitEscrow(visit)
	}
}

// OpenIDs iterates over the IDs of the listings in memory, in no order.
func (l *Listings) OpenIDs(yield func(uint64) bool) {
	l.rows.All(func(open *Row) bool { return yield(open.Key) })
}

// ReadListing returns a copy of an open listing.
func (l *Listings) ReadListing(id uint64) Image { return l.readImage(l.rows.Find(id)) }

func (l *Listings) readImage(source *Row) Image {
	image := Image{Listing: source.Value.getPublicListing()}
	if image.Serial != 0 && image.DropID == 0 {
		image.Attributes = l.Holdings.ReadItem(image.Serial, nil).Attributes
	}
	return image
}

// Scan visits copies of at most maxCount open listings, with the cursors of records.Table.Scan.
// It leaves out the auctions of an unannounced drop.
func (l *Listings) Scan(cursor, maxCount int, visit func(Image)) (nextCursor int) {
	return l.rows.Scan(cursor, maxCount, func(source *Row) {
		if source.Value.DropID == 0 || !l.Drops.IsHidden(source.Key) {
			visit(l.readImage(source))
		}
	})
}

// Report is what a read of a listing shows. A closed listing's is in the archive.
type Report struct {
	Image
	// ReportedAt is when the listing closed, or was read.
	ReportedAt      hlc.Timestamp
	InitialQuantity int64
	// IsSuspended says that the time of an open listing is stopped.
	IsSuspended bool
	events      [maxEventCount]Event
	eventCount  int
}

// ListEvents returns the latest bids and sales, oldest first.
func (r *Report) ListEvents() []Event { return r.events[:r.eventCount] }

// EncodeReport returns the Report of an open listing, or nil. It is valid until the next call or entry.
func (l *Listings) EncodeReport(id uint64) []byte {
	source := l.rows.Find(id)
	if source == nil {
		return nil
	}
	if l.encodeReport(source, l.readImage(source).Attributes); l.rules.isSuspended(&source.Value) {
		l.reportBuffer = append(l.reportBuffer, listingTagSuspended)
	}
	return l.reportBuffer
}

func (l *Listings) encodeReport(source *Row, attributes []byte) []byte {
	l.reportBuffer = l.appendListing(wire.AppendBytes(binary.AppendUvarint(l.reportBuffer[:0], uint64(l.Clock.Now)), attributes), source)
	return l.reportBuffer
}

// Decode overwrites the report. Attributes aliases encoded.
func (r *Report) Decode(encoded []byte) error {
	decoder := wire.NewDecoder(encoded)
	r.ReportedAt, r.Attributes, r.eventCount = hlc.Timestamp(decoder.ReadUvarint()), decoder.ReadBytes(), 0
	var value record
	value.decode(&decoder, func(event Event) {
		r.events[r.eventCount] = event
		r.eventCount++
	})
	r.Listing, r.InitialQuantity, r.IsSuspended = value.getPublicListing(), value.initialQuantity, decoder.SkipTag(listingTagSuspended)
	return decoder.Err()
}

// ReadSellerEscrow returns the goods and the deposit of a player's open listing.
func (l *Listings) ReadSellerEscrow(id uint64) (goods, deposit command.Amount) {
	value := &l.rows.Find(id).Value
	if value.Serial != 0 {
		return l.Holdings.ReadItem(value.Serial, nil), value.getFunds(value.deposit)
	}
	return value.getGoods(value.Quantity), value.getFunds(value.deposit)
}
