// Package economy is the replicated state machine of one shard: players and
// their assets, transfers, listings, auctions, drops and trades.
//
// It is pure. Log entries go in; results, ledger entries and outbox messages
// come out. It has no I/O, clock or goroutine, and neither map order nor slab
// handles influence a result, so every replica reaches the same state.
//
// Invariant: value is in exactly one location: a player's inventory or
// claimable deliveries, the escrow of a listing, waitlist or trade, or a message.
// A hold is only a status record of value that is elsewhere.
//
// Invalid commands get an error result. A corrupt entry or message panics.
// A State is not safe for concurrent use.
package economy

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/economy/prices"
)

// objectKind is stored in an object ID, above the kind's own sequence number.
// So the ID of one kind never names an object of another, and a listing or
// trade that is not in memory is known to be closed without a disk read.
type objectKind uint64

const (
	objectListing objectKind = iota
	objectSerial
	objectDrop
	objectTrade
	// objectDropAuction has its own ID layout; see getAuctionListingID.
	objectDropAuction
	objectKindCount

	objectKindShift    = 45
	objectSequenceMask = 1<<objectKindShift - 1
)

func getObjectKind(id uint64) objectKind {
	return min(objectKind(id>>objectKindShift&7), objectDropAuction)
}

// State is one replica of one shard.
type State struct {
	shard  topology.ShardID
	layout topology.Layout
	// version selects the rules. Encoders and decoders do not consult it: they
	// omit a field that is zero, and only the rules of its version set it.
	version format.Version
	// epoch increases with each restore of the shard.
	epoch   uint64
	clock   hlc.LogClock
	catalog *catalog.Catalog
	// currencies caches the catalog's currency IDs.
	currencies []catalog.AssetID
	// lastSequences has the last sequence number that each kind has assigned.
	lastSequences [objectKindCount]uint64
	lastHoldID    uint64

	players  table[player]
	items    table[item]
	holds    table[hold]
	listings table[listing]
	trades   table[trade]
	totals   table[Totals]
	// totalsRows caches the rows of totals, which are never removed.
	totalsRows flat.SparseArray[*row[Totals]]
	// tables lists the tables in the order in which they must be loaded.
	tables []storedTable

	extensions flat.Slab[playerExtension]
	stacks     flat.Pool[catalog.AssetID, packedQuantity]
	quantities quantityStore
	sums       flat.Pool[catalog.AssetID, Sum]
	idSets     flat.Pool[uint64, struct{}]
	counts     flat.Pool[uint64, uint32]
	events     flat.Pool[uint64, listingEvent]
	blobs      blobStore
	timers     flat.TimerHeap
	held       heldSums
	// pendingCounts has the number of pending holds of each target.
	pendingCounts flat.Map[uint64, int32]

	drops    dropSet
	facts    factCache
	switches switchSet
	archive  archive
	prices   priceHistory

	outbox *outbox.Outbox
	inbox  *outbox.Inbox
	keys   *idempotency.Table
	ledger *ledger.Ledger

	checkpoint checkpointer
	// deferredPlayers is set by LoadParts, and has the players that are loaded on first reference.
	deferredPlayers kv.Reader
	// lookupCommand is the buffer of FindResult.
	lookupCommand command.Command
	applyContext
}

// applyContext is the scratch state of Apply. None of it outlives an entry.
type applyContext struct {
	output      *Output
	unreachable topology.RegionSet
	// caller is the current command's Caller, and nil while a message is applied.
	caller []byte
	window window
	// skippedRowCount is not replicated; see GetSkippedRowCount.
	skippedRowCount int
	prefetchQueue   prefetch.Queue
	ledgerEntry     ledger.Entry
	// localMessages queues the length-prefixed messages that the shard sends to itself.
	localMessages []byte
	localMessage  message
	messageBuffer []byte
	settingBuffer []byte
	// isTargetAbsent is set during a command from EntryBuilder.AddCommandWithAbsentTarget.
	isTargetAbsent bool
	// commandHoldID is the hold that the current command created. If local
	// messages decide it, commandResult gets the result.
	commandHoldID uint64
	commandResult command.Result
	// attributeBuffer backs the attributes of items that are being moved, and of output.
	attributeBuffer []byte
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

// Completion is the final result of a request that was pending.
type Completion struct {
	KeyID  command.KeyID
	Result command.Result
}

// ScoreKind is a quantity that leaderboards rank.
type ScoreKind uint8

// The kinds of score.
const (
	// ScoreBalance is a player's available quantity of a currency.
	ScoreBalance ScoreKind = iota
	// ScoreSales is a player's lifetime sale proceeds in a currency, before
	// fees. It saturates at the greatest int64.
	ScoreSales
)

// ScoreChange is a change to one score of one player of the shard.
type ScoreChange struct {
	Account         uint64
	Asset           catalog.AssetID
	Kind            ScoreKind
	Previous, Value int64
}

func (o *Output) reset(timestamp hlc.Timestamp) {
	o.Timestamp, o.HasBacklogMessages = timestamp, false
	o.Results, o.Completions = o.Results[:0], o.Completions[:0]
	o.ListingChanges, o.ScoreChanges, o.PriceChanges = o.ListingChanges[:0], o.ScoreChanges[:0], o.PriceChanges[:0]
}

// GetShard returns the shard's ID.
func (s *State) GetShard() topology.ShardID { return s.shard }

// GetLayout returns the world's layout.
func (s *State) GetLayout() topology.Layout { return s.layout }

// GetTimestamp returns the timestamp of the last applied entry.
func (s *State) GetTimestamp() hlc.Timestamp { return s.clock.Timestamp }

// GetClock returns the shard's time as of the last applied entry.
func (s *State) GetClock() hlc.LogClock { return s.clock }

// GetCatalog returns the catalog in force.
func (s *State) GetCatalog() *catalog.Catalog { return s.catalog }

// Outbox returns the unacknowledged messages. Only entries may change them.
func (s *State) Outbox() *outbox.Outbox { return s.outbox }

// Inbox returns the high-water marks. Only entries may change them.
func (s *State) Inbox() *outbox.Inbox { return s.inbox }

// Ledger returns the ledger. Only entries may change it.
func (s *State) Ledger() *ledger.Ledger { return s.ledger }

// GetNextDeadline returns the cell time at which an entry, even an empty one, has
// work to do, or zero if there is none.
func (s *State) GetNextDeadline() hlc.Timestamp {
	timer, _ := s.timers.Peek()
	return timer.Deadline
}

// allocateObjectIDs returns the first of count consecutive new IDs.
func (s *State) allocateObjectIDs(kind objectKind, count uint64) uint64 {
	s.lastSequences[kind] += count
	return s.formatObjectID(kind, s.lastSequences[kind]-count+1)
}

func (s *State) formatObjectID(kind objectKind, sequence uint64) uint64 {
	return topology.NewObjectID(s.shard, uint64(kind)<<objectKindShift|sequence)
}

// hasAllocated reports whether the shard has ever assigned id to an object of kind.
func (s *State) hasAllocated(kind objectKind, id uint64) bool {
	return id > s.formatObjectID(kind, 0) && id <= s.formatObjectID(kind, s.lastSequences[kind])
}

func (s *State) getPlayerID(account uint64) topology.PlayerID {
	return topology.PlayerID{Region: s.shard.Region(), Account: account}
}

func (s *State) isReachable(region topology.RegionID) bool {
	return region == s.shard.Region() || !s.unreachable.Contains(region)
}

func addMilliseconds(timestamp hlc.Timestamp, milliseconds uint64) hlc.Timestamp {
	return timestamp + hlc.Timestamp(milliseconds*1000)
}
