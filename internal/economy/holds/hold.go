// Package holds tracks the requests that another key must decide.
//
// A hold is only a status record: its funds travel to the deciding shard in the
// request. Only that shard's settlement ends it; it has no timeout.
package holds

import (
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const recordHold = 'h'

// A region's shards together may have regionPendingLimit undecided requests on
// one target: 40,000 requests/s from a single region over a 250 ms round trip
// need 10,000. Beyond that the target is shed before any funds are held, so it
// cannot fill a channel.
const (
	regionPendingLimit   = 24_576
	minShardPendingLimit = 512
)

// Hold is keyed by a shard-local sequence number.
type Hold = records.Row[Record]

// Record is the status of a pending request, and then of the leading bid that it became.
type Record struct {
	Key       command.KeyID
	Account   uint64
	Target    uint64
	CreatedAt hlc.Timestamp
	// Quantity of Currency went to the owner. It is zero for a trade offer.
	Quantity  int64
	Currency  catalog.AssetID
	Decider   topology.ShardID
	Operation command.Operation
	IsPending bool
	sharing   sharing
	// acknowledgementCount is the number of shards that have yet to confirm a broadcast.
	acknowledgementCount uint32
	// refundLimits is zero unless IsPending; see limits.go.
	refundLimits holdings.Limits
}

// Completion is the final result of a request that was pending.
type Completion struct {
	KeyID  command.KeyID
	Result command.Result
}

// Table has the holds of one replica's players.
type Table struct {
	context  *apply.Context
	holdings *holdings.Holdings
	messages *message.Sender
	// EncodeTargetSetting returns the message.Request.Setting of a request, or nil.
	EncodeTargetSetting func(target uint64, decider topology.ShardID) []byte

	// LastID is the last hold ID that was assigned.
	LastID     uint64
	rows       records.Table[Record]
	broadcasts records.Table[broadcast]
	// pendingCounts has the number of pending holds of each target, except those in sharingHoldIDs.
	pendingCounts flat.Map[uint64, int32]
	// sharingHoldIDs has the holds from ShareRequest of each target.
	sharingHoldIDs map[uint64][]uint64
	// leadingBids has the ID of each hold that is not pending.
	leadingBids flat.Map[flat.Pair, uint64]
	// refundLimitCounts has the number of each account's holds that have refundLimits.
	refundLimitCounts map[uint64]int
	// offeredStacks is by hold ID, for the pending trade offers from format.Version3.
	offeredStacks map[uint64]offeredStacks
	// annotations is by hold ID.
	annotations map[uint64]Annotation

	// Completions has those of the current entry, in order.
	Completions []Completion
	// commandHoldID is the hold that the current command created. If local
	// messages decide it, commandResult gets the result.
	commandHoldID uint64
	commandResult command.Result
}

// NewTable returns an empty table, and registers its records.
func NewTable(context *apply.Context, shardHoldings *holdings.Holdings, messages *message.Sender) *Table {
	t := &Table{
		context: context, holdings: shardHoldings, messages: messages,
		refundLimitCounts: map[uint64]int{}, offeredStacks: map[uint64]offeredStacks{}, annotations: map[uint64]Annotation{},
		sharingHoldIDs: map[uint64][]uint64{},
	}
	t.rows.Register(&context.Records, recordHold, records.Codec[Record]{Append: t.appendHold, Load: t.loadHold})
	t.broadcasts.Register(&context.Records, recordBroadcast, records.Codec[broadcast]{Append: appendBroadcast, Load: t.loadBroadcast})
	return t
}

// Len returns the number of holds.
func (t *Table) Len() int { return t.rows.Len() }

// All iterates over the holds.
func (t *Table) All(yield func(*Hold) bool) { t.rows.All(yield) }

// Find returns the hold with id, or nil.
func (t *Table) Find(id uint64) *Hold { return t.rows.Find(id) }

// CountPendingRequests returns the number of this shard's undecided requests on target.
func (t *Table) CountPendingRequests(target uint64) int {
	pendingCount, _ := t.pendingCounts.Get(target)
	return int(pendingCount)
}

// CheckDecider refuses a request before it has any effect.
func (t *Table) CheckDecider(decider topology.ShardID, target uint64) command.Result {
	return t.CheckDeciderLoad(decider, t.CountPendingRequests(target))
}

// CheckDeciderLoad is CheckDecider for a key on which pendingCount requests of this shard are undecided.
func (t *Table) CheckDeciderLoad(decider topology.ShardID, pendingCount int) command.Result {
	if result := t.context.CheckResponsive(decider); result.Code != 0 {
		return result
	}
	shardCount := t.context.Layout[t.context.Shard.Region()].ShardCount
	if pendingCount >= max(regionPendingLimit/shardCount, minShardPendingLimit) || t.context.LacksDiskSpace(decider) {
		return command.NewResult(command.CodeOverloaded)
	}
	return t.messages.CheckCapacity(decider.Region())
}

// SendRequest moves request.Debits, which CheckDebits has passed, to decider,
// which CheckDecider has passed. It makes the current command pending.
func (t *Table) SendRequest(request *command.Command, owner *holdings.Player, decider topology.ShardID, arguments message.Arguments) command.Result {
	cause := holdings.Cause{Kind: ledger.KindHeld, Reference: request.Target}
	refundLimits, stacks := t.getRefundLimits(request, owner)
	t.holdings.MoveAll(holdings.InInventory(t.holdings.ChangePlayer(owner)), holdings.InMessage(request.Player), request.Debits, &cause)
	hold := t.createHold(request, owner, request.Target, decider)
	t.setRefundLimits(&hold.Value, refundLimits)
	t.setOfferedStacks(hold, stacks)
	t.messages.SendRequest(decider, &message.Request{
		Envelope: message.NewCommandEnvelope(request), Operation: request.Operation, Player: request.Player, Target: request.Target,
		HoldID: hold.Key, Amounts: request.Debits, Arguments: arguments,
		Setting: t.EncodeTargetSetting(request.Target, decider),
	})
	return command.NewResult(command.CodePending)
}

// SendOperatorRequest logs an operator's action with its parameters, and sends
// it to decider. Unlike a player, an operator is not shed with a hot target's bids.
func (t *Table) SendOperatorRequest(request *command.Command, operator *holdings.Player, decider topology.ShardID,
	parameters string, arguments message.Arguments,
) command.Result {
	if result := t.context.CheckResponsive(decider); result.Code != 0 {
		return result
	}
	return t.SendRequest(request, t.holdings.LogOperatorAction(request, operator, request.Target, parameters), decider, arguments)
}

// createHold makes the current command pending. The caller has begun the player's change.
func (t *Table) createHold(request *command.Command, owner *holdings.Player, target uint64, decider topology.ShardID) *Hold {
	created := t.insertHold(request, owner, target, decider)
	t.setAnnotation(created.Key, Annotation{ExternalReference: t.context.ExternalReference})
	t.indexHold(owner, created)
	return created
}

func (t *Table) insertHold(request *command.Command, owner *holdings.Player, target uint64, decider topology.ShardID) *Hold {
	t.LastID++
	t.commandHoldID = t.LastID
	created := t.rows.Insert(t.LastID)
	created.Value = Record{
		Key: request.Key, Account: owner.Key, Target: target, CreatedAt: t.context.Clock.Timestamp,
		Decider: decider, Operation: request.Operation, IsPending: true,
	}
	if request.Operation.HasPayment() {
		created.Value.Currency, created.Value.Quantity = request.Debits[0].Asset, request.Debits[0].Quantity
	}
	return created
}

// EndCommand follows each command and its local messages. If they have decided
// the command's hold, it overwrites result.
func (t *Table) EndCommand(result *command.Result) {
	if t.commandHoldID = 0; t.commandResult.Code != 0 {
		*result, t.commandResult.Code = t.commandResult, 0
	}
}

func (t *Table) indexHold(owner *holdings.Player, hold *Hold) {
	t.holdings.ChangeHeldFunds(owner, hold.Value.Currency, hold.Value.Quantity)
	if hold.Value.IsPending {
		t.holdings.AddToIndex(owner, holdings.IndexPendingHolds, hold.Key)
		if hold.Value.IsSharing() {
			t.indexSharingHold(hold)
		} else {
			t.changePendingCount(hold.Value.Target, 1)
		}
	} else {
		t.indexLeadingBid(hold, owner)
	}
}

func (t *Table) changePendingCount(target uint64, change int32) {
	if count, _ := t.pendingCounts.Get(target); count+change == 0 {
		t.pendingCounts.Delete(target)
	} else {
		t.pendingCounts.Set(target, count+change)
	}
}

// PrefetchSlot queues what finding or creating the hold with id reads.
func (t *Table) PrefetchSlot(id uint64) { t.rows.PrefetchSlot(&t.context.PrefetchQueue, id) }

// PrefetchRow queues the hold with id.
func (t *Table) PrefetchRow(id uint64) { t.rows.PrefetchRow(&t.context.PrefetchQueue, id) }

// PrefetchPendingCount queues what CheckDecider reads.
func (t *Table) PrefetchPendingCount(target uint64) {
	t.pendingCounts.Prefetch(&t.context.PrefetchQueue, target)
}

// PrefetchSettlement follows PrefetchRow, and queues what the settlement of the hold with id uses besides its player.
func (t *Table) PrefetchSettlement(id uint64) {
	hold, queue := t.rows.Find(id), &t.context.PrefetchQueue
	if hold == nil {
		return
	}
	if t.rows.PrefetchRemoval(queue, hold); hold.Value.IsPending {
		t.context.Keys.Prefetch(queue, hold.Value.Key)
		t.PrefetchPendingCount(hold.Value.Target)
	}
	if hold.Value.Operation == command.OperationBid {
		t.leadingBids.Prefetch(queue, newBidKey(hold.Value.Account, hold.Value.Target))
	}
}

func (t *Table) appendHold(buffer []byte, source *Hold) []byte {
	value := &source.Value
	buffer = records.AppendIntegers(command.AppendKeyID(buffer, value.Key), value.Account, value.Target, uint64(value.CreatedAt),
		uint64(value.Quantity), uint64(value.Currency), uint64(value.Decider), uint64(value.Operation), uint64(value.acknowledgementCount))
	buffer = wire.AppendOptional(wire.AppendBool(buffer, value.IsPending), holdTagRefundBalance, uint64(value.refundLimits.Balance))
	buffer = appendOfferedStacks(wire.AppendOptional(buffer, holdTagRefundSlotCount, uint64(value.refundLimits.SlotCount)), t.offeredStacks[source.Key])
	return t.annotations[source.Key].append(wire.AppendOptional(buffer, holdTagSharing, uint64(value.sharing)))
}

func (t *Table) loadHold(decoder *wire.Decoder, target *Hold) {
	value := &target.Value
	value.Key, value.Account, value.Target = command.ReadKeyID(decoder), decoder.ReadUvarint(), decoder.ReadUvarint()
	records.ReadInteger(decoder, &value.CreatedAt)
	records.ReadInteger(decoder, &value.Quantity)
	records.ReadInteger(decoder, &value.Currency)
	records.ReadInteger(decoder, &value.Decider)
	records.ReadInteger(decoder, &value.Operation)
	records.ReadInteger(decoder, &value.acknowledgementCount)
	value.IsPending = decoder.ReadBool()
	t.setRefundLimits(value, holdings.Limits{Balance: int64(decoder.ReadOptional(holdTagRefundBalance)), SlotCount: int(decoder.ReadOptional(holdTagRefundSlotCount))})
	t.setOfferedStacks(target, readOfferedStacks(decoder))
	value.sharing = sharing(decoder.ReadOptional(holdTagSharing))
	t.setAnnotation(target.Key, readAnnotation(decoder))
	t.indexHold(t.holdings.FindLoadedPlayer(decoder, value.Account), target)
}
