// Package receipt redeems a store's receipt at most once in the world, and reverses it at most once.
//
// Each receipt has one owning shard, whose Registry records both decisions permanently. The player's shard
// keeps the write in its hold, and mints or sinks when the decision arrives. That step cannot fail. Both
// decisions for one player travel in one channel, so a reversal never overtakes its grant.
package receipt

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// Module has the steps of the player's shard, and the receipts that the shard owns.
type Module struct {
	module.Services
	Registry Registry
}

// NewModule returns a module without receipts, and registers its records.
func NewModule(services module.Services) *Module {
	m := &Module{Services: services, Registry: Registry{Services: services}}
	m.Registry.registerRecords()
	return m
}

// ListHandlers implements module.Module.
func (m *Module) ListHandlers() module.Handlers {
	return module.Handlers{Operations: map[command.Operation]module.Operation{
		command.OperationRedeemReceipt:  {Reserve: m.reserve, Decide: m.Registry.acceptRequest, Settle: m.settle},
		command.OperationReverseReceipt: {Reserve: m.reserve, Decide: m.Registry.acceptRequest, Settle: m.settle},
	}}
}

// reserve allocates the serials of a redemption already, so that the owner can record them and the mint needs no check.
func (m *Module) reserve(request *command.Command, owner *holdings.Player) command.Result {
	if result := m.Holdings.CheckMints(owner, nil, request.Credits); result.Code != 0 {
		return result
	}
	decider, sending := m.Shards.GetReceiptShard(request.Receipt), *request
	sending.Target = objectid.NewShardTarget(decider)
	if result := m.Holds.CheckDecider(decider, sending.Target); result.Code != 0 {
		return result
	}
	firstSerial := m.Holdings.AllocateSerials(request.Credits)
	sent := claim{request.Receipt, append(m.Holdings.ListPredecessors(owner), request.Player), m.buildGrant(request.Credits, firstSerial)}
	result := m.Holds.SendRequest(&sending, owner, decider, sent.encode())
	m.Holds.SetDetails(request.Append(binary.AppendUvarint(nil, firstSerial)))
	return result
}

// buildGrant returns credits in the form of Receipt.Grant.
func (m *Module) buildGrant(credits []command.Amount, nextSerial uint64) []command.Amount {
	grant := slices.Clone(credits)
	for index := range grant {
		if grant[index].Attributes = nil; m.Catalog.GetAsset(grant[index].Asset).Kind == catalog.KindUnique {
			grant[index].Serial, nextSerial = nextSerial, nextSerial+uint64(grant[index].Quantity)
		}
	}
	return grant
}

func (m *Module) settle(hold *holds.Hold, settlement *message.Settlement) {
	owner := m.Holds.BeginSettlement(hold)
	if settlement.Result.Operation = hold.Value.Operation; settlement.Result.Code == command.CodeOK && !settlement.Result.IsUnredeemed() {
		m.executeDecision(m.Holds.GetAnnotation(hold.Key).Details, owner, settlement)
	}
	m.Holds.ReleaseHold(hold, owner, settlement)
}

// executeDecision mints or sinks for the write that reserve has stored in details, and completes the settlement's result.
func (m *Module) executeDecision(details []byte, owner *holdings.Player, settlement *message.Settlement) {
	var request command.Command
	firstSerial, sizeBytes := binary.Uvarint(details)
	if err := request.Decode(details[sizeBytes:]); err != nil {
		panic(fmt.Sprintf("receipt: the hold with id=%d has a malformed write: %v", settlement.HoldID, err))
	}
	cause := holdings.Cause{Kind: ledger.KindMint, Reason: request.Reason, HasOperatorReason: len(request.OperatorRequest) > 0}
	m.Caller = request.Caller
	if request.Operation == command.OperationRedeemReceipt {
		m.Holdings.MintAll(owner, request.Credits, firstSerial, &cause)
		settlement.Result.Reference = firstSerial
	} else {
		cause.Kind = ledger.KindSink
		settlement.Result.Value = m.Holdings.SinkPresent(owner, ExpandGrant(decodeGrant(settlement.Details)), request.Shortfall, &cause)
	}
	m.Caller = nil
}
