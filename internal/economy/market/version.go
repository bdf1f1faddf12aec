package market

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
)

// This file alone connects the market to the deadlines of format.Version3 and earlier, which stay so that their logs replay.

type (
	// supersededDrops is what those rules need from Drops.
	supersededDrops = dropsVersion3
	// supersededListing is their part of a listing's record. It is zero from format.Version4.
	supersededListing = listingVersion3
)

// supersededState is their part of Listings.
type supersededState struct {
	// Switch is set before the first entry.
	Switch  TradingSwitch
	outages tradingOutages
}

// initializeRules selects the rules of a shard that has not been loaded yet.
func (l *Listings) initializeRules() {
	l.current.Listings, l.current.sweep.rules, l.outages.timers = l, &l.current, &l.Timers
	l.rules = rulesVersion3{l}
	l.Records.Register(recordDeadlines, deadlineRecords{l})
}

// SelectRules follows each change of the shard's version, which was previous, and precedes the loading of a checkpoint.
func (l *Listings) SelectRules(previous format.Version) {
	if l.Version >= format.Version4 {
		if l.rules = &l.current; previous < format.Version4 {
			l.convertToOpenTime()
		}
	}
}

func (l *Listings) addSupersededHandlers(handlers *module.Handlers) {
	handlers.Notices[message.KindOutageSync] = l.applyOutageSync
	handlers.Timers[apply.TimerListing] = func(id uint64) { l.ExpireIfDue(id) }
	handlers.Timers[apply.TimerAuctionSweep] = l.sweepAuctions
	handlers.Timers[apply.TimerOutageSync] = func(uint64) { l.finishOutageSync() }
}

// clearSupersededState ends the entry that has converted the deadlines. The drops' conversion reads the outages until then.
func (l *Listings) clearSupersededState() {
	if l.outages.isStored() {
		l.outages = tradingOutages{timers: &l.Timers}
		l.Records.Next.Delete(outagesKey)
	}
}

// getPublicClosesAt returns ClosesAt as reads and the search indexes show it.
func (r *record) getPublicClosesAt() hlc.Timestamp { return r.ClosesAt - r.overdueBlockedDuration }

// deadlineRecords is the records.Set of the state of both rules.
type deadlineRecords struct{ listings *Listings }

func (d deadlineRecords) BeginCheckpoint(batch *kv.Batch) { d.VisitRecords(batch.Set) }

func (d deadlineRecords) VisitRecords(visit func(key, value []byte)) {
	if d.listings.outages.visitRecord(visit); d.listings.Version >= format.Version4 {
		d.listings.current.sweep.visitRecord(visit)
	}
	if d.listings.failover.visitRecord(visit); d.listings.HasProlongedAuction {
		visit(prolongedKey, wire.AppendBool(nil, true))
	}
}

func (d deadlineRecords) LoadRecord(key []byte, decoder *wire.Decoder) {
	switch string(key) {
	case "":
		d.listings.outages.loadRecord(decoder)
	case string(sweepKey[len(outagesKey):]):
		d.listings.current.sweep.loadRecord(decoder)
	case string(prolongedKey[len(outagesKey):]):
		d.listings.HasProlongedAuction = decoder.ReadBool()
	case string(failoverKey[len(outagesKey):]):
		d.listings.failover.loadRecord(decoder)
	default:
		decoder.Fail()
	}
}
