// Package checker verifies a recorded history against the guarantees.
//
// It derives every player's final inventory, and every listing's, drop's and
// trade's result, from the requests and responses alone, with its own model of
// the rules in docs/economy.md. It shares no rule with the product and uses none
// of its totals. It then compares that with the dump of the final state.
//
// It streams the history. Memory grows with the players, the objects, the
// repeated keys and a bounded sample of players' operations, but not with the
// writes that concern only players.
package checker

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// sampleSizeBytes is the compressed size of the calls above which only a sample
// of the players and listings has its reads checked. Results are checked for all.
const sampleSizeBytes = 256 << 20

// checker is the state of one check.
type checker struct {
	history     *history.History
	layout      topology.Layout
	workerCount int
	final       *history.Dump
	// catalog is the final one, which has every asset.
	catalog *catalog.Catalog
	// samplingInterval selects the players that have timelines, and the listings that have views.
	samplingInterval uint32

	violationList
	coverage Coverage

	repeatedKeys table[keyID, keyCalls]
	accounts     table[topology.PlayerID, account]
	timelines    table[topology.PlayerID, timeline]
	listings     table[uint64, listing]
	offers       table[offerKey, []offer]
	drops        table[uint64, drop]
	trades       table[uint64, trade]
	orders       table[uint64, order]
	receipts     table[string, receipt]
	mail         table[uint64, mail]
	items        table[uint64, item]
	freezes      table[topology.PlayerID, []toggle]
	// references has the players whose writes have had each external reference.
	references table[string, []topology.PlayerID]
	// grants has the players who may have been minted each soulbound asset, and whether such a mint is confirmed.
	grants table[grant, bool]
	// groupCounts has the copies that each player keeps of each limit_group.
	groupCounts table[groupMember, groupCount]
	// bindings is the listBindings of a previous pass.
	bindings map[catalog.AssetID][]toggle
	// closures is the foundClosures of a previous pass.
	closures map[topology.PlayerID]closure

	mutex sync.Mutex
	controls
	// rules has each set of rules that was in force during the run.
	rules          []catalog.Rules
	catalogUpdates []catalogUpdate
	// foundClosures has the moves and erasures, foundSuccessors the moves' new IDs, and repeatedMoves those that reuse an ID.
	foundClosures   map[topology.PlayerID]closure
	foundSuccessors map[topology.PlayerID]bool
	repeatedMoves   []*history.Write
	// openTransfers wait until it is known whether their recipients existed.
	openTransfers []transfer
	// mismatches are the players whose final inventories are wrong.
	mismatches []topology.PlayerID
	// explained has the mismatches of a previous pass, for which this pass keeps every asset.
	explained []topology.PlayerID
}

// CheckFile checks the history in a file. An error means that it could not be checked.
func CheckFile(path string) (*Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	recorded, err := history.Open(file, info.Size())
	if err != nil {
		return nil, fmt.Errorf("open history %s: %w", path, err)
	}
	defer LimitHeapGrowth()()
	return Check(recorded, runtime.GOMAXPROCS(0))
}

// LimitHeapGrowth frees what the previous phase left, and keeps the heap within
// 1.5 times the live data, which reaches gigabytes at full scale. A load
// generator runs with a far higher ratio.
func LimitHeapGrowth() (restore func()) {
	// The ballast is never touched. It keeps a small heap from being collected all the time.
	const gcPercent, ballastSizeBytes = 50, 512 << 20
	previous := debug.SetGCPercent(gcPercent)
	debug.FreeOSMemory()
	ballast := make([]byte, ballastSizeBytes)
	return func() {
		runtime.KeepAlive(ballast)
		debug.SetGCPercent(previous)
	}
}

// Check checks a history that has a final dump, on workerCount goroutines.
func Check(recorded *history.History, workerCount int) (*Report, error) {
	c := &checker{history: recorded, workerCount: workerCount}
	if err := c.runPasses(); err != nil {
		return nil, err
	}
	if bindings := c.listBindings(); len(bindings)+len(c.foundClosures) > 0 {
		c = &checker{history: recorded, workerCount: workerCount, bindings: bindings, closures: c.foundClosures}
		if err := c.runPasses(); err != nil {
			return nil, err
		}
	}
	if len(c.mismatches) > 0 {
		// A fingerprint shows that an inventory is wrong, but not how.
		slices.SortFunc(c.mismatches, comparePlayers)
		c = &checker{history: recorded, workerCount: workerCount, bindings: c.bindings, closures: c.closures, explained: c.mismatches[:min(len(c.mismatches), maxListedViolationsPerGuarantee)]}
		if err := c.runPasses(); err != nil {
			return nil, err
		}
	}
	return c.buildReport(), nil
}

func (c *checker) runPasses() error {
	for _, pass := range []func() error{c.loadSetup, c.loadInitialState, c.scanWrites, c.checkControls, c.indexOffers, c.replayItems, c.scanReads, c.settleObjects, c.compareAccounts} {
		if err := pass(); err != nil {
			return err
		}
	}
	c.timelines.visitAll(c.workerCount, c.checkTimeline)
	return nil
}

func (c *checker) findDump(phase history.Phase) *history.Dump {
	if index := slices.IndexFunc(c.history.Dumps, func(dump history.Dump) bool { return dump.Phase == phase }); index >= 0 {
		return &c.history.Dumps[index]
	}
	return nil
}

func (c *checker) loadSetup() (err error) {
	setup := &c.history.Setup
	c.layout, c.counts = setup.Layout, map[Guarantee]int{}
	c.foundClosures, c.foundSuccessors = map[topology.PlayerID]closure{}, map[topology.PlayerID]bool{}
	if c.final = c.findDump(history.PhaseFinal); c.final == nil {
		return errors.New("the history has no final dump; the run did not finish")
	}
	if c.catalog, err = catalog.Decode(c.final.Catalog); err != nil {
		return fmt.Errorf("catalog of the final dump: %w", err)
	}
	c.rules = []catalog.Rules{c.catalog.GetRules()}
	if len(setup.Catalog) > 0 {
		if err := c.addRules(catalog.Parse(setup.Catalog)); err != nil {
			return fmt.Errorf("catalog of the setup record: %w", err)
		}
	}
	c.samplingInterval = 1 << bits.Len64(uint64(c.history.GetCallSizeBytes()/sampleSizeBytes))
	c.coverage.SamplingInterval = int64(c.samplingInterval)
	c.coverage.ClockStepMilliseconds = c.history.MaxClockStep.Milliseconds()
	c.coverage.ReplicaCount = int64(c.final.ReplicaCount)
	for _, dump := range c.history.Dumps {
		for _, violation := range dump.AuditViolations {
			c.addViolation(Conservation, "audit: %s", violation)
		}
	}
	return nil
}

// addRules takes the results of parsing a catalog that was in force.
func (c *checker) addRules(parsed *catalog.Catalog, err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && !slices.Contains(c.rules, parsed.GetRules()) {
		c.rules = append(c.rules, parsed.GetRules())
	}
	return err
}

func (c *checker) loadInitialState() error {
	initial := c.findDump(history.PhaseInitial)
	if initial == nil {
		return nil
	}
	if err := c.addRules(catalog.Decode(initial.Catalog)); err != nil {
		return fmt.Errorf("catalog of the initial dump: %w", err)
	}
	for _, delivery := range initial.InTransit {
		// The rest of the exchange that sent it is not in the history.
		c.markUndetermined(delivery.Player)
	}
	return errors.Join(
		c.history.ScanPlayers(history.PhaseInitial, c.workerCount, func(_ int, player *history.PlayerState) { c.addInitialPlayer(player) }),
		c.history.ScanObjects(history.PhaseInitial, c.workerCount, func(_ int, object *sunreachv1.ReadResponse) {
			switch result := object.Result.(type) {
			case *sunreachv1.ReadResponse_Listing:
				c.addInitialListing(result.Listing)
			case *sunreachv1.ReadResponse_Drop:
				c.addInitialDrop(result.Drop)
			case *sunreachv1.ReadResponse_Trade:
				c.addInitialTrade(result.Trade)
			case *sunreachv1.ReadResponse_Order:
				c.orders.update(result.Order.GetOrderId(), func(target *order) { target.initial = result.Order })
			case *sunreachv1.ReadResponse_MailPage:
				c.addInitialMail(result.MailPage.GetMail()[0])
			}
		}))
}

func (c *checker) scanReads() error {
	return c.history.ScanReads(c.workerCount, func(_ int, read history.Read) {
		atomic.AddInt64(&c.coverage.ReadCount, 1)
		c.checkShownItems(read)
		switch query := read.Request.Query.(type) {
		case *sunreachv1.ReadRequest_GetPlayer:
			c.addPlayerRead(query.GetPlayer, read)
		case *sunreachv1.ReadRequest_GetListing:
			c.addListingRead(query.GetListing.GetListingId(), read.Response.GetListing(), read)
		case *sunreachv1.ReadRequest_GetDrop:
			c.addDropRead(query.GetDrop.GetDropId(), read)
		case *sunreachv1.ReadRequest_WatchDrop:
			c.addDropRead(query.WatchDrop.GetId(), read)
		case *sunreachv1.ReadRequest_ListDropWinners:
			c.addListedWinners(query.ListDropWinners.GetDropId(), read)
		case *sunreachv1.ReadRequest_ListDrawEntries:
			c.addListedWinners(query.ListDrawEntries.GetDropId(), read)
		case *sunreachv1.ReadRequest_ListLedgerEntries:
			c.checkLedgerPage(query.ListLedgerEntries, read.Response.GetLedgerEntryPage())
		case *sunreachv1.ReadRequest_ListPlayerListings:
			c.addOwnListings(query.ListPlayerListings, read)
		case *sunreachv1.ReadRequest_GetTrade:
			c.addTradeRead(read)
		case *sunreachv1.ReadRequest_GetOrder:
			c.addOrderRead(read)
		case *sunreachv1.ReadRequest_GetReceipt:
			c.addReceiptRead(query.GetReceipt.GetReceiptId(), read)
		case *sunreachv1.ReadRequest_ListPlayerMail:
			c.checkMailPage(query.ListPlayerMail, read)
		case *sunreachv1.ReadRequest_ListTradeInvitations:
			c.checkInvitations(query.ListTradeInvitations, read)
		case *sunreachv1.ReadRequest_GetOrderBook:
			c.checkDepth(read.Response.GetOrderBook())
		case *sunreachv1.ReadRequest_GetRequestStatus:
			c.checkRequestStatus(query.GetRequestStatus, read)
		case *sunreachv1.ReadRequest_SearchListings:
			c.checkSearch(query.SearchListings, read)
		case *sunreachv1.ReadRequest_WatchListing:
			if watched := read.Response.GetListing(); watched != nil {
				c.addCachedViews(read, query.WatchListing.GetConsistencyToken(), []*sunreachv1.Listing{watched})
			}
		case *sunreachv1.ReadRequest_GetLeaderboard:
			c.checkLeaderboard(read)
		}
	})
}

// settleObjects applies to the accounts what listings, drops, trades and orders owe them.
func (c *checker) settleObjects() error {
	// Only the reads needed these.
	c.repeatedKeys, c.offers = table[keyID, keyCalls]{}, table[offerKey, []offer]{}
	err := c.history.ScanObjects(history.PhaseFinal, c.workerCount, func(_ int, object *sunreachv1.ReadResponse) {
		switch result := object.Result.(type) {
		case *sunreachv1.ReadResponse_Listing:
			c.listings.update(result.Listing.GetListingId(), func(target *listing) { target.final = c.summarizeListing(result.Listing) })
		case *sunreachv1.ReadResponse_Drop:
			c.drops.update(result.Drop.GetDropId(), func(target *drop) { target.final = result.Drop })
		case *sunreachv1.ReadResponse_Trade:
			c.trades.update(result.Trade.GetTradeId(), func(target *trade) { target.final = result.Trade })
		case *sunreachv1.ReadResponse_Order:
			c.orders.update(result.Order.GetOrderId(), func(target *order) { target.final = result.Order })
		case *sunreachv1.ReadResponse_MailPage:
			c.addFinalMail(result.MailPage.GetMail()[0])
		}
	})
	c.drops.visitAll(1, c.defineDropAuctions)
	c.listings.visitAll(c.workerCount, c.settleListing)
	c.drops.visitAll(c.workerCount, c.settleDrop)
	c.groupCounts.visitAll(1, c.checkGroupLimit)
	c.trades.visitAll(c.workerCount, c.settleTrade)
	c.settleOrders()
	c.mail.visitAll(c.workerCount, c.settleMail)
	c.receipts.visitAll(c.workerCount, c.settleReceipt)
	c.settleTransfers()
	return err
}
