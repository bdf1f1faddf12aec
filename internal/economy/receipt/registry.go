package receipt

import (
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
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

// record is a Receipt in a row of 72 bytes. Rows are never removed, so one whose row key is taken gets the next free one.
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
}

func (r *Registry) registerRecords() {
	r.rows.Register(&r.Records, recordReceipt, records.Codec[record]{Append: r.appendRecord, Load: r.loadRecord})
}

// findRow returns the row of key or, if it has none, the row key for one.
func (r *Registry) findRow(key topology.ReceiptKey) (found *row, rowKey uint64) {
	for rowKey = binary.BigEndian.Uint64(key[8:]); ; rowKey++ {
		if found = r.rows.Find(rowKey); found == nil || found.Value.key == key {
			return found, rowKey
		}
	}
}

// Find returns a receipt that has been redeemed or reversed.
func (r *Registry) Find(key topology.ReceiptKey) (_ Receipt, isFound bool) {
	found, _ := r.findRow(key)
	if found == nil {
		return Receipt{}, false
	}
	return Receipt{found.Value.getPlayer(), r.readGrant(&found.Value), found.Value.decidedAt, found.Value.isReversed}, true
}

// Keys iterates over the keys of all receipts.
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

func (r *Registry) decideRedemption(request *message.Request) command.Result {
	claimed := decodeClaim(request.Arguments)
	found, rowKey := r.findRow(claimed.key)
	switch {
	case found != nil && found.Value.isReversed:
		return command.NewResult(command.CodeReceiptReversed)
	case found != nil:
		return command.NewPlayerResult(command.CodeReceiptRedeemed, found.Value.getPlayer(), claimed.isRedeemer(found))
	}
	value := &r.rows.Insert(rowKey).Value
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
		found, settlement.Result = r.rows.Insert(rowKey), command.NewUnredeemedResult()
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

func (r *Registry) loadRecord(decoder *wire.Decoder, target *row) {
	value := &target.Value
	copy(value.key[:], decoder.ReadFixed(len(value.key)))
	player := command.ReadPlayer(decoder)
	value.account, value.region, value.decidedAt, value.isReversed = player.Account, player.Region, hlc.Timestamp(decoder.ReadUvarint()), decoder.ReadBool()
	r.storeGrant(value, command.ReadAmounts(decoder, nil))
}
