package trade

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/objectid"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// Len returns the number of open trades.
func (s *Set) Len() int { return s.rows.Len() }

// HasCreated reports whether id is or was a trade of this shard.
func (s *Set) HasCreated(id uint64) bool { return s.IDs.HasAllocated(objectid.Trade, id) }

// OpenIDs iterates over the IDs of the open trades.
func (s *Set) OpenIDs(yield func(uint64) bool) {
	s.rows.All(func(source *row) bool { return yield(source.Key) })
}

// VisitEscrow implements module.EscrowHolder.
func (s *Set) VisitEscrow(visit func(holdings.Holding)) {
	for source := range s.rows.All {
		s.visitOffers(source, visit)
	}
}

func (s *Set) visitOffers(source *row, visit func(holdings.Holding)) {
	for _, party := range source.Value.sides {
		for _, amount := range s.readOffer(&party) {
			visit(holdings.NewHolding(party.getPosition(source.Key), amount))
		}
	}
}

func (s *Set) readOffer(party *side) []command.Amount {
	return s.readAmounts(party.offer)
}

func (s *Set) readAmounts(blob flat.Handle) []command.Amount {
	return decodeOffer(s.offers.AppendContents(nil, blob))
}

func (s *Set) storeAmounts(amounts []command.Amount) flat.Handle {
	return s.offers.Store(command.AppendAmounts(nil, amounts))
}

func decodeOffer(encoded []byte) []command.Amount {
	decoder := wire.NewDecoder(encoded)
	return command.ReadAmounts(&decoder, nil)
}

// Report is what a read of a trade shows. A closed trade's is in the archive.
type Report struct {
	State        State
	OfferVersion uint64
	ExpiresAt    hlc.Timestamp
	Sides        [2]ReportSide
}

// ReportSide is one party of a Report.
type ReportSide struct {
	Player      topology.PlayerID
	IsConfirmed bool
	Offer       []command.Amount
}

// EncodeReport returns the Report of an open trade, or nil.
func (s *Set) EncodeReport(id uint64) []byte {
	if source := s.rows.Find(id); source != nil {
		return s.encodeReport(source, StateOpen)
	}
	return nil
}

func (s *Set) encodeReport(source *row, state State) []byte {
	return s.appendTrade([]byte{byte(state)}, source)
}

// Decode overwrites the report. The attributes of the offers alias encoded.
func (r *Report) Decode(encoded []byte) error {
	decoder := wire.NewDecoder(encoded)
	r.State = State(decoder.ReadUint8())
	var value record
	for index, offer := range value.decode(&decoder) {
		r.Sides[index] = ReportSide{value.sides[index].player, value.sides[index].isConfirmed, decodeOffer(offer)}
	}
	r.OfferVersion, r.ExpiresAt = value.offerVersion, value.expiresAt
	return decoder.Err()
}

func (s *Set) appendTrade(buffer []byte, source *row) []byte {
	buffer = records.AppendIntegers(buffer, source.Value.offerVersion, uint64(source.Value.expiresAt))
	for _, party := range source.Value.sides {
		buffer = s.offers.AppendWithLength(wire.AppendBool(command.AppendPlayer(buffer, party.player), party.isConfirmed), party.offer)
	}
	return buffer
}

// decode reads what appendTrade wrote. It returns the encoded offers instead of storing them.
func (r *record) decode(decoder *wire.Decoder) (offers [2][]byte) {
	r.offerVersion = decoder.ReadUvarint()
	records.ReadInteger(decoder, &r.expiresAt)
	for index := range r.sides {
		r.sides[index].player, r.sides[index].isConfirmed = command.ReadPlayer(decoder), decoder.ReadBool()
		offers[index] = decoder.ReadBytes()
	}
	return offers
}

func (s *Set) loadTrade(decoder *wire.Decoder, target *row) {
	for index, offer := range target.Value.decode(decoder) {
		target.Value.sides[index].offer = s.offers.Store(offer)
	}
	s.visitOffers(target, s.Holdings.LoadEscrow)
	s.indexTrade(target)
}
