package orderbook

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/prices"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// Terms is what a player has asked for. Quantity times UnitPrice fits in an int64.
type Terms struct {
	prices.Market
	// UnitPrice is the most that a buyer pays, or the least that a seller accepts.
	UnitPrice, Quantity int64
	// DurationMilliseconds is zero for an order that does not rest on the book.
	DurationMilliseconds uint64
	IsSell, IsAllOrNone  bool
}

// GetEscrow returns what backs quantity unfilled units.
func (t *Terms) GetEscrow(quantity int64) command.Amount {
	return t.getOutlay(quantity, quantity*t.UnitPrice)
}

// getOutlay returns what the order gives for a fill of quantity units at the total price.
func (t *Terms) getOutlay(quantity, price int64) command.Amount {
	if t.IsSell {
		return command.Amount{Asset: t.Asset, Quantity: quantity}
	}
	return command.Amount{Asset: t.Currency, Quantity: price}
}

// getIncome returns what the order gets for that fill, before the fee.
func (t *Terms) getIncome(quantity, price int64) command.Amount {
	if t.IsSell {
		return command.Amount{Asset: t.Currency, Quantity: price}
	}
	return command.Amount{Asset: t.Asset, Quantity: quantity}
}

func (t *Terms) acceptsPrice(unitPrice int64) bool {
	if t.IsSell {
		return unitPrice >= t.UnitPrice
	}
	return unitPrice <= t.UnitPrice
}

func (t *Terms) checkTradable(shardHoldings *holdings.Holdings) command.Result {
	return shardHoldings.CheckTradable(command.Amount{Asset: t.Asset}, command.Amount{Asset: t.Currency})
}

func (t *Terms) append(buffer []byte) []byte {
	buffer = records.AppendIntegers(buffer, uint64(t.Asset), uint64(t.Currency), uint64(t.UnitPrice), uint64(t.Quantity), t.DurationMilliseconds)
	return wire.AppendBool(wire.AppendBool(buffer, t.IsSell), t.IsAllOrNone)
}

func (t *Terms) decode(decoder *wire.Decoder) {
	records.ReadInteger(decoder, &t.Asset)
	records.ReadInteger(decoder, &t.Currency)
	records.ReadInteger(decoder, &t.UnitPrice)
	records.ReadInteger(decoder, &t.Quantity)
	t.DurationMilliseconds, t.IsSell, t.IsAllOrNone = decoder.ReadUvarint(), decoder.ReadBool(), decoder.ReadBool()
}

// bookOrder is an order as its book's shard knows it.
type bookOrder struct {
	id     uint64
	player topology.PlayerID
	Terms
}

func (o *bookOrder) getPosition() holdings.Position {
	return holdings.InEscrow(holdings.LocationOrder, o.player, o.id)
}

func (o *bookOrder) getHolding(quantity int64) holdings.Holding {
	return holdings.NewHolding(o.getPosition(), o.GetEscrow(quantity))
}

func (o *bookOrder) append(buffer []byte) []byte {
	return o.Terms.append(command.AppendPlayer(records.AppendIntegers(buffer, o.id), o.player))
}

func (o *bookOrder) decode(decoder *wire.Decoder) {
	o.id, o.player = decoder.ReadUvarint(), command.ReadPlayer(decoder)
	o.Terms.decode(decoder)
}
