package receipt

import (
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/module"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const recordReceipt = '2'

// Receipt is what the owner has decided.
type Receipt struct {
	// Player and Grant are zero if a reversal has preceded every redemption.
	Player topology.PlayerID
	// Grant has no attributes. An amount with a Serial stands for Quantity consecutive serials.
	Grant      []command.Amount
	DecidedAt  hlc.Timestamp
	IsReversed bool
}

// ExpandGrant returns a Receipt.Grant with one amount for each unique item.
func ExpandGrant(grant []command.Amount) (amounts []command.Amount) {
	for _, granted := range grant {
		if granted.Serial == 0 {
			amounts = append(amounts, granted)
			continue
		}
		for offset := range uint64(granted.Quantity) {
			amounts = append(amounts, command.Amount{Asset: granted.Asset, Quantity: 1, Serial: granted.Serial + offset})
		}
	}
	return amounts
}

func decodeGrant(encoded []byte) []command.Amount {
	decoder := wire.NewDecoder(encoded)
	return command.ReadAmounts(&decoder, nil)
}

// record is a Receipt in a row of 72 bytes. Rows are never deleted from the store, so one whose row key is taken gets the next free one.
type record struct {
	key       topology.ReceiptKey
	account   uint64
	decidedAt hlc.Timestamp
	// A grant of one currency or stackable item is quantity and asset. Any other is bundle, in Registry.bundles.
	quantity   int64
	asset      catalog.AssetID
	bundle     flat.Handle
	region     topology.RegionID
	isReversed bool
}

type row = records.Row[record]

// Registry has the receipts that a shard owns.
type Registry struct {
	module.Services
	rows    records.Table[record]
	bundles records.Blobs
	evictor
	// usedRowKeys has the keys of all rows, including the evicted ones.
	usedRowKeys rowKeyFilter
	waiting     requestQueue
}

func (r *Registry) registerRecords() {
	r.rows.Register(&r.Records, recordReceipt, records.Codec[record]{Append: r.appendRecord, Load: r.loadRecord})
	r.waiting.register(&r.Records)
}

// getFirstRowKey returns the row key at which the search for key starts.
func getFirstRowKey(key topology.ReceiptKey) uint64 { return binary.BigEndian.Uint64(key[8:]) }

// findRow returns the row of key or else the first row key that is not in memory, which may be that of an evicted row.
func (r *Registry) findRow(key topology.ReceiptKey) (found *row, rowKey uint64) {
	for rowKey = getFirstRowKey(key); ; rowKey++ {
		if found = r.rows.Find(rowKey); found == nil || found.Value.key == key {
			return found, rowKey
		}
	}
}

// Find returns a receipt that has been redeemed or reversed, or nil. If only the store can tell, it returns a function instead, as PrepareLookup does.
func (r *Registry) Find(key topology.ReceiptKey) (*Receipt, func(kv.Reader) (*Receipt, error)) {
	found, rowKey := r.findRow(key)
	if found != nil {
		return &Receipt{found.Value.getPlayer(), r.readGrant(&found.Value), found.Value.decidedAt, found.Value.isReversed}, nil
	}
	if r.Superseded.KeepsReceiptsInMemory || !r.usedRowKeys.mayContain(rowKey) {
		return nil, nil
	}
	return nil, r.prepareProbe(key).findReceipt
}

// Keys iterates over the keys of the receipts in memory. A state of economy.LoadParts has all.
func (r *Registry) Keys(yield func(topology.ReceiptKey) bool) {
	r.rows.All(func(source *row) bool { return yield(source.Value.key) })
}

func (v *record) getPlayer() topology.PlayerID {
	return topology.PlayerID{Account: v.account, Region: v.region}
}

func (r *Registry) readGrant(value *record) []command.Amount {
	if value.quantity > 0 {
		return []command.Amount{{Asset: value.asset, Quantity: value.quantity}}
	}
	return decodeGrant(r.bundles.AppendContents(nil, value.bundle))
}

func (r *Registry) storeGrant(value *record, grant []command.Amount) {
	if len(grant) == 1 && grant[0].Serial == 0 {
		value.asset, value.quantity = grant[0].Asset, grant[0].Quantity
	} else if len(grant) > 0 {
		value.bundle = r.bundles.Store(command.AppendAmounts(nil, grant))
	}
}

// claim is the arguments of a redemption or a reversal.
type claim struct {
	key topology.ReceiptKey
	// playerIDs has every ID that the request's player has had.
	playerIDs []topology.PlayerID
	grant     []command.Amount
}

func (c *claim) encode() message.Arguments {
	return message.Arguments{Details: command.AppendAmounts(command.AppendPlayers(slices.Clone(c.key[:]), c.playerIDs), c.grant)}
}

func decodeClaim(encoded message.Arguments) (decoded claim) {
	decoder := wire.NewDecoder(encoded.Details)
	copy(decoded.key[:], decoder.ReadFixed(len(decoded.key)))
	decoded.playerIDs, decoded.grant = command.ReadPlayers(&decoder), command.ReadAmounts(&decoder, nil)
	return decoded
}

func (c *claim) isRedeemer(found *row) bool {
	return slices.Contains(c.playerIDs, found.Value.getPlayer())
}

// decideRequest requires that findRow is conclusive for the request's receipt.
func (r *Registry) decideRequest(request *message.Request) command.Result {
	if request.Operation == command.OperationRedeemReceipt {
		return r.decideRedemption(request)
	}
	return r.decideReversal(request)
}

func (r *Registry) insertRow(rowKey uint64) *row {
	r.usedRowKeys.add(rowKey)
	r.residentRowKeys.PushBack(rowKey)
	return r.rows.Insert(rowKey)
}

func (r *Registry) decideRedemption(request *message.Request) command.Result {
	claimed := decodeClaim(request.Arguments)
	found, rowKey := r.findRow(claimed.key)
	switch {
	case found != nil && found.Value.isReversed:
		return command.NewResult(command.CodeReceiptReversed)
	case found != nil:
		return command.NewPlayerResult(command.CodeReceiptRedeemed, found.Value.getPlayer(), claimed.isRedeemer(found))
	}
	value := &r.insertRow(rowKey).Value
	*value = record{key: claimed.key, account: request.Player.Account, region: request.Player.Region, decidedAt: r.Clock.Timestamp}
	r.storeGrant(value, claimed.grant)
	r.Messages.SendDecision(request, command.Succeeded)
	return command.Passed
}

func (r *Registry) decideReversal(request *message.Request) command.Result {
	claimed := decodeClaim(request.Arguments)
	found, rowKey := r.findRow(claimed.key)
	settlement := message.Settlement{Player: request.Player, HoldID: request.HoldID, Result: command.Succeeded}
	switch {
	case found == nil: // A chargeback can overtake the redemption, which must then fail.
		found, settlement.Result = r.insertRow(rowKey), command.NewUnredeemedResult()
	case found.Value.isReversed:
		return command.NewResult(command.CodeReceiptReversed)
	case !claimed.isRedeemer(found):
		return command.NewPlayerResult(command.CodeReceiptRedeemed, found.Value.getPlayer(), false)
	default:
		settlement.Details = command.AppendAmounts(nil, r.readGrant(&found.Value))
	}
	value := r.rows.Edit(found)
	value.key, value.decidedAt, value.isReversed = claimed.key, r.Clock.Timestamp, true
	r.Messages.SendSettlement(&settlement)
	return command.Passed
}

func (r *Registry) appendRecord(buffer []byte, source *row) []byte {
	value := &source.Value
	buffer = records.AppendIntegers(command.AppendPlayer(append(buffer, value.key[:]...), value.getPlayer()), uint64(value.decidedAt))
	return command.AppendAmounts(wire.AppendBool(buffer, value.isReversed), r.readGrant(value))
}

// readRecord reads a value written by appendRecord.
func readRecord(decoder *wire.Decoder) (key topology.ReceiptKey, stored Receipt) {
	copy(key[:], decoder.ReadFixed(len(key)))
	stored.Player, stored.DecidedAt, stored.IsReversed = command.ReadPlayer(decoder), hlc.Timestamp(decoder.ReadUvarint()), decoder.ReadBool()
	stored.Grant = command.ReadAmounts(decoder, nil)
	return key, stored
}

func (r *Registry) loadRecord(decoder *wire.Decoder, target *row) {
	key, stored := readRecord(decoder)
	target.Value = record{key: key, account: stored.Player.Account, region: stored.Player.Region, decidedAt: stored.DecidedAt, isReversed: stored.IsReversed}
	r.storeGrant(&target.Value, stored.Grant)
	if r.usedRowKeys.add(target.Key); r.EvictsWhileLoading && r.mayEvict(target, r.Clock.Timestamp) {
		r.evictRow(target)
	} else {
		r.residentRowKeys.PushBack(target.Key)
	}
}
