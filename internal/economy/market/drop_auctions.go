package market

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/opentime"
)

// A drop controls the auctions of its copies through these methods. Each does nothing to an auction that has ended.
// Their deadlines are readings of the drop's stopwatch.

// OpenTimedDropAuction opens the auction of a drop's copy. terms has its ID, DropID, goods, Currency and Auction.
func (l *Listings) OpenTimedDropAuction(terms *Listing, deadline opentime.Time) {
	value := l.insertListing(terms)
	l.current.resetDeadline(value, deadline)
	l.publishListing(value, nil)
}

// SetDropAuctionDeadline replaces the deadline of an auction, and the cap on its extensions.
func (l *Listings) SetDropAuctionDeadline(id uint64, deadline opentime.Time) {
	if target := l.rows.Find(id); target != nil {
		l.current.resetDeadline(l.rows.Edit(target), deadline)
		l.publishListing(&target.Value, nil)
	}
}

// ExtendDropAuction adds time to the deadline of an auction, and to the cap on its extensions. UpdateDropAuction publishes it.
func (l *Listings) ExtendDropAuction(id uint64, added opentime.Time) {
	if target := l.rows.Find(id); target != nil {
		value := l.rows.Edit(target)
		value.latestDeadline += int64(added)
		value.setTimes(value.getDeadline()+added, value.ClosesAt)
	}
}

// UpdateDropAuction follows each start or stop of the drop's stopwatch, and each change of its opening.
func (l *Listings) UpdateDropAuction(id uint64) {
	if target := l.rows.Find(id); target != nil {
		if l.current.scheduleDeadline(&target.Value); !l.current.isDue(&target.Value) {
			l.current.republishListing(target)
		}
	}
}

// GetShownClose returns the closes_at that an auction has published, or zero if it has ended.
func (l *Listings) GetShownClose(id uint64) hlc.Timestamp {
	if target := l.rows.Find(id); target != nil {
		return target.Value.ClosesAt
	}
	return 0
}

// HasBidHistory reports whether an open auction has had a bid, even one that was refunded.
func (l *Listings) HasBidHistory(id uint64) bool {
	target := l.rows.Find(id)
	return target != nil && target.Value.eventCount > 0
}

// IsOpen reports whether id is a listing that has yet to be settled.
func (l *Listings) IsOpen(id uint64) bool { return l.rows.Find(id) != nil }

// AnnounceDropAuction publishes an auction that has been hidden.
func (l *Listings) AnnounceDropAuction(id uint64) {
	if target := l.rows.Find(id); target != nil {
		l.publishListing(l.rows.Edit(target), nil)
	}
}

// RenewDropAuctionSerial gives the copy of an auction a serial that has never been issued.
func (l *Listings) RenewDropAuctionSerial(id uint64) {
	if target := l.rows.Find(id); target != nil {
		l.rows.Edit(target).Serial = l.AllocateIDs(objectid.Serial, 1)
		l.publishListing(&target.Value, nil)
	}
}

// CancelDropAuction ends an auction without a sale.
func (l *Listings) CancelDropAuction(id uint64) {
	if target := l.rows.Find(id); target != nil {
		l.endUnsoldListing(target, StateCancelled, true)
	}
}
