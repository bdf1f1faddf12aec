// Package economy is the replicated state machine of one shard: players and
// their assets, transfers, listings, auctions, drops, trades and order books.
//
// It is pure. Log entries go in; results, ledger entries and outbox messages
// come out. It has no I/O, clock or goroutine, and neither map order nor slab
// handles influence a result, so every replica reaches the same state.
//
// Invariant: value is in exactly one location: a player's inventory or
// claimable deliveries, the escrow of a listing, waitlist, trade or order, or a message.
// Only holdings.Move changes that, and the rules are in modules: packages
// inventory, market, drop, trade, orderbook, receipt, mail, account and settings.
//
// Invalid commands get an error result. A corrupt entry or message panics.
// A State is not safe for concurrent use.
package economy

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/account"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/drop"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/inventory"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/mail"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/orderbook"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/economy/prices"
	"github.com/sulvane/sunreach/internal/economy/quota"
	"github.com/sulvane/sunreach/internal/economy/receipt"
	"github.com/sulvane/sunreach/internal/economy/settings"
	"github.com/sulvane/sunreach/internal/economy/trade"
	"github.com/sulvane/sunreach/internal/economy/trail"
)

// State is one replica of one shard. It decodes entries, applies the checks
// that all operations share, and dispatches to the modules.
type State struct {
	context  apply.Context
	holdings *holdings.Holdings
	holds    *holds.Table
	messages *message.Sender
	inbox    *outbox.Inbox

	inventory *inventory.Rules
	listings  *market.Listings
	drops     *drop.Module
	trades    *trade.Set
	orders    *orderbook.Module
	receipts  *receipt.Module
	mail      *mail.Module
	accounts  *account.Module
	settings  *settings.Registers
	trail     *trail.Trail
	quotas    *quota.Meter
	modules   []module.Module
	handlers  dispatcher

	// archiveMarks is in ascending order.
	archiveMarks []archiveMark
	// skippedIDs has the IDs of listings and trades that restores have skipped, from format.Version3.
	skippedIDs []idRange
	// nextSentDropIDs has, for each added region, zero or a lower bound of the created drops that it has yet to be sent.
	nextSentDropIDs [topology.MaxRegionCount]uint64
	// isRestored is set from a restore until the next entry.
	isRestored bool
	// haltCause is zero, or 1 more than the shard whose receipt halted this one.
	haltCause uint64
	// precedingVersion is that of the shard's last entry before format.Version3, or zero if it had none or has not reached it.
	precedingVersion format.Version

	// The remaining fields are buffers.

	output        *Output
	window        *window
	localMessage  message.Incoming
	lookupCommand command.Command
	keyCheck      keyCheck
	fingerprinter command.Fingerprinter
}

// newState returns a state whose records have not been loaded.
func newState(shard topology.ShardID) *State {
	s := &State{context: apply.NewContext(shard)}
	services := module.NewServices(&s.context)
	s.holdings, s.holds, s.messages = services.Holdings, services.Holds, services.Messages
	s.inventory, s.listings = inventory.NewRules(services), market.NewListings(services)
	s.drops, s.trades, s.settings = drop.NewModule(services, s.listings), trade.NewSet(services), settings.NewRegisters(services)
	s.settings.OnTradingSwitch, s.settings.OnTradingChange = s.listings.SetTradingEnabled, s.recordTradingChange
	s.settings.AppendTradingHistory, s.listings.Switch = s.listings.AppendSwitchHistory, s.settings
	s.orders = orderbook.NewModule(services, orderbook.Hooks{IsRequestBlocked: s.settings.IsRequestBlocked, RecordSale: s.listings.RecordSale})
	s.receipts, s.mail = receipt.NewModule(services), mail.NewModule(services, s.settings.IsRequestBlocked)
	s.accounts = account.NewModule(services, account.Hooks{
		CountOpenTrades: s.trades.CountOpened, EmptyMailbox: s.mail.EmptyMailbox, DeclineInvitations: s.trades.DeclineInvitations,
	})
	s.inventory.RedirectCredit = s.accounts.RedirectCredit
	s.trail = trail.New(&s.context)
	s.quotas = quota.NewMeter(services)
	s.quotas.CountOpenTrades = s.trades.CountOpened
	s.registerModules(s.quotas, s.inventory, s.listings, s.drops, s.trades, s.orders, s.receipts, s.mail, s.accounts, s.settings)
	return s
}

// View is a state's modules, for answering reads. Its user must change nothing.
type View struct {
	*apply.Context
	Holdings *holdings.Holdings
	Holds    *holds.Table
	Listings *market.Listings
	Drops    *drop.Module
	Trades   *trade.Set
	Settings *settings.Registers
	Trail    *trail.Trail
	Orders   *orderbook.Orders
	Books    *orderbook.Books
	Receipts *receipt.Registry
	Mail     *mail.Module
	Accounts *account.Module
}

// GetView returns the view, which follows the state.
func (s *State) GetView() View {
	return View{&s.context, s.holdings, s.holds, s.listings, s.drops, s.trades, s.settings, s.trail, &s.orders.Orders, &s.orders.Books, &s.receipts.Registry, s.mail, s.accounts}
}

// Output is what one entry produced. It is valid until the next Apply.
type Output struct {
	Timestamp hlc.Timestamp
	// Results has one result for each command, in order.
	Results []command.Result
	// Completions has the final results of requests that were pending. A result
	// in Results may be completed by a later part of the same entry.
	Completions []Completion
	// ListingChanges has the listings that changed, closed ones too, in order.
	ListingChanges []ListingImage
	// ScoreChanges has the changes to currency balances and sale proceeds, in order.
	ScoreChanges []ScoreChange
	// PriceChanges has the hourly sale statistics that changed, in order.
	PriceChanges []prices.Row
	// HasBacklogMessages says that the entry has messages of the backlog lane.
	HasBacklogMessages bool
}

func (o *Output) reset(timestamp hlc.Timestamp) {
	o.Timestamp, o.HasBacklogMessages = timestamp, false
	o.Results, o.Completions = o.Results[:0], o.Completions[:0]
	o.ListingChanges, o.ScoreChanges, o.PriceChanges = o.ListingChanges[:0], o.ScoreChanges[:0], o.PriceChanges[:0]
}

// GetShard returns the shard's ID.
func (s *State) GetShard() topology.ShardID { return s.context.Shard }

// GetLayout returns the world's layout.
func (s *State) GetLayout() topology.Layout { return s.context.Layout }

// GetTimestamp returns the timestamp of the last applied entry.
func (s *State) GetTimestamp() hlc.Timestamp { return s.context.Clock.Timestamp }

// GetClock returns the shard's time as of the last applied entry.
func (s *State) GetClock() hlc.LogClock { return s.context.Clock }

// GetCatalog returns the catalog in force.
func (s *State) GetCatalog() *catalog.Catalog { return s.context.Catalog }

// Outbox returns the unacknowledged messages. Only entries may change them.
func (s *State) Outbox() *outbox.Outbox { return s.messages.Outbox }

// Inbox returns the high-water marks. Only entries may change them.
func (s *State) Inbox() *outbox.Inbox { return s.inbox }

// Ledger returns the ledger. Only entries may change it.
func (s *State) Ledger() *ledger.Ledger { return s.holdings.Ledger }

// GetNextDeadline returns the cell time at which an entry, even an empty one, has
// work to do, or zero if there is none.
func (s *State) GetNextDeadline() hlc.Timestamp {
	if s.drops.Draws.NeedsEntropy() || s.orders.Books.HasWaitingOrders() {
		return s.context.Clock.Now
	}
	timer, _ := s.context.Timers.FindEarliest(0)
	return timer.Deadline
}
