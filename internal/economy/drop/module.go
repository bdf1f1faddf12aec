// Package drop has limited drops: copies of one unique item type, sold at a
// fixed price from escrow buckets or auctioned through package market.
//
// Every shard has a copy of each drop's Definition. A purchase reserves funds on
// the buyer's shard, is decided by that shard's bucket, and settles on the
// buyer's shard, which mints the copy. A draw has no buckets; see Draw.
package drop

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
)

// Module connects the types that have the rules of drops, each of which has one job.
type Module struct {
	*registry
	*admission
	Sales    *SaleBook
	Entries  *EntryBook
	Draws    *DrawProtocol
	Auctions *AuctionSet

	firstCome     *firstComeSale
	creation      *creation
	confirmations *confirmations
	ruleSets
}

// NewModule returns a module without drops. It registers its records, and itself with listings and the holds.
// SelectRules must precede the load of a record.
func NewModule(services module.Services, listings *market.Listings) *Module {
	drops := &registry{Services: services, listings: listings, byID: map[uint64]*Drop{}, byListingID: map[uint64]*Drop{}, dormant: map[uint64]dormantDrop{}}
	m := &Module{registry: drops, admission: &admission{drops, &supersededReports{drops}}}
	m.Records.Register(recordDrop, &recordSet{drops}) // The drops load before their sales and entries.
	m.Sales = newSaleBook(m.admission)
	m.Entries = newEntryBook(m.admission, m.Sales)
	m.Draws = newDrawProtocol(drops, m.Entries)
	m.Auctions = &AuctionSet{m.admission, m.Sales}
	m.firstCome, m.creation = &firstComeSale{admission: m.admission, sales: m.Sales}, &creation{drops, m.Draws}
	m.confirmations = &confirmations{drops}
	m.ruleSets = newRuleSets(m)
	listings.Drops, m.Holds.EncodeTargetSetting = marketView{m.Auctions, supersededAuctions{m.version3}}, drops.encodeTargetSetting
	return m
}

// ListHandlers implements module.Module.
func (m *Module) ListHandlers() module.Handlers {
	return module.Handlers{
		Operations: map[command.Operation]module.Operation{
			command.OperationCreateDrop: {Reserve: m.creation.reserveCreate, Settle: m.creation.settleCreate},
			command.OperationControlDrop: {
				Reserve: func(request *command.Command, operator *holdings.Player) command.Result {
					return m.deadlines.reserveControl(request, operator)
				},
				Decide: func(request *message.Request) command.Result { return m.deadlines.decideControl(request) },
				Settle: func(hold *holds.Hold, settlement *message.Settlement) { m.deadlines.settleControl(hold, settlement) },
			},
			command.OperationBuyDrop:         {Reserve: m.firstCome.reserveBuy, Decide: m.firstCome.decideBuy, Settle: m.firstCome.settleBuy},
			command.OperationEnterDraw:       {Execute: m.Entries.executeEntry},
			command.OperationReverseDropSale: {Execute: m.Sales.executeReversal},
		},
		Credits: map[message.CreditKind]func(*message.Credit) error{message.CreditReversal: m.Sales.applyReversal},
		Notices: map[message.Kind]func(*message.Notice) error{
			message.KindBucketReport:     m.firstCome.applyBucketReport,
			message.KindDropHint:         m.firstCome.applyHint,
			message.KindDropAuctionEnd:   m.Auctions.applyAuctionEnd,
			message.KindDrawClosed:       m.Draws.applyDrawClosed,
			message.KindDrawSeed:         m.Draws.applyDrawSeed,
			message.KindDrawReport:       m.Draws.applyDrawReport,
			message.KindDrawOutcome:      m.Draws.applyDrawOutcome,
			message.KindDrawSettled:      m.Draws.applyDrawSettled,
			message.KindDropConfirmation: m.confirmations.applyConfirmation,
			message.KindDropSync:         func(notice *message.Notice) error { return m.deadlines.applySync(notice) },
		},
		Settings:    map[message.SettingKind]func([]byte) error{message.SettingDrop: m.applyDefinition, message.SettingDropControl: m.applyControl},
		Superseding: map[message.SettingKind]func([]byte) hlc.Timestamp{message.SettingDropControl: m.findSupersedingVersion},
		Timers: map[uint8]func(uint64){
			apply.TimerDrop:             m.firstCome.fireTimer,
			apply.TimerDropAnnouncement: func(id uint64) { m.deadlines.advanceSchedule(m.Find(id)) },
			apply.TimerDraw:             m.Draws.fireDrawTimer,
			apply.TimerDropSync:         func(id uint64) { m.version3.finishSync(m.Find(id)) },
		},
	}
}

// Transition is what has happened to a shard between its previous entry and the current one.
type Transition struct {
	PreviousVersion format.Version
	PreviousTime    hlc.Timestamp
	// IsRestore says that the entry starts an epoch.
	IsRestore bool
	// Entropy is the leader's random bytes, if the entry has any.
	Entropy []byte
}

// EndEntry runs after an entry's commands and messages.
func (m *Module) EndEntry() {
	m.firstCome.markStalledStock()
	m.firstCome.publishChanges()
}

// EndDelays is for an entry whose cell time is well behind the shard's time, which then stands
// still or has been set back. A reorder window or a paced settlement would otherwise not end.
func (m *Module) EndDelays() {
	now := m.Clock.Now
	ids := m.ListActiveIDs()
	if now < m.PreviousTime {
		ids = m.ListIDs()
	}
	for _, id := range ids {
		target := m.Find(id)
		if len(target.queue.requests) == 0 && !target.isSettling() && target.activeSince <= now {
			continue
		}
		for index := range target.queue.requests {
			queued := &target.queue.requests[index]
			queued.receivedAt, queued.servedFrom = min(queued.receivedAt, now), min(queued.servedFrom, now)
		}
		if target.isSettling() {
			target.Draw.settledFrom = now.Add(-time.Duration(target.Draw.settledCount) * settlementInterval)
			m.setDrawTimer(target, now)
		}
		target.activeSince = min(target.activeSince, now)
		m.markDirty(target)
		m.firstCome.serveWaitlist(target)
	}
}

// VisitEscrow implements module.EscrowHolder. Copies are not value until they are minted for their buyers.
func (m *Module) VisitEscrow(visit func(holdings.Holding)) {
	for _, known := range m.byID {
		known.visitWaitlist(visit)
	}
	for chunk := range m.Entries.chunks.All {
		m.Entries.visitUnsettledEntries(chunk, func(parent *Drop, account uint64) { visit(m.Entries.getEntryPayment(parent, account)) })
	}
}

// IsAbsenceUncertain reports whether id, if it is hidden or unused, may name an announced drop when the time is latest.
func (m *Module) IsAbsenceUncertain(id uint64, latest hlc.Timestamp) bool {
	return m.deadlines.isAbsenceUncertain(id, latest)
}

// ListUnconfirmedRegions returns, on the creator's shard, the regions of which a shard may lack its definition of target.
// isTracked is false if the rules do not tell.
func (m *Module) ListUnconfirmedRegions(target *Drop) (regions []topology.RegionID, isTracked bool) {
	return m.deadlines.listUnconfirmedRegions(target)
}

// MayOpenBy is false if no drop opens after the last entry and by deadline.
func (m *Module) MayOpenBy(deadline hlc.Timestamp) bool { return m.deadlines.mayOpenBy(deadline) }
