package trade

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const recordOfferView = 'v'

// offerView is what a party's own shard knows of an offer. Like a hold, whose ID
// is its key, it is a view of value that is elsewhere. format.Version1 has none.
type offerView struct {
	offerKey
	// offer is the whole offer. sent is the part that left the inventory with the
	// request, and zero once the trade's shard has accepted it. Both are blobs like side.offer.
	offer, sent flat.Handle
}

type offerKey struct{ account, tradeID uint64 }

type viewRow = records.Row[offerView]

// subtractAmounts returns what pool lacks of offer, and what remains of pool. It
// sets the attributes of the items of offer that pool has.
func subtractAmounts(offer, pool []command.Amount) (missing, remaining []command.Amount) {
	remaining = slices.Clone(pool)
	for index, needed := range offer {
		for poolIndex := range remaining {
			if source := &remaining[poolIndex]; source.Asset == needed.Asset && source.Serial == needed.Serial {
				quantity := min(needed.Quantity, source.Quantity)
				needed.Quantity, source.Quantity, offer[index].Attributes = needed.Quantity-quantity, source.Quantity-quantity, source.Attributes
			}
		}
		if needed.Quantity > 0 {
			missing = append(missing, needed)
		}
	}
	return missing, slices.DeleteFunc(remaining, func(amount command.Amount) bool { return amount.Quantity == 0 })
}

// reserveOffer sends the whole offer if the party has it available, and otherwise
// what the previous offer lacks, with the whole as Arguments.Details.
func (s *Set) reserveOffer(request *command.Command, party *holdings.Player) command.Result {
	if s.Superseded.OmitsOfferViews {
		return s.reserveChange(request, party)
	}
	if result := s.Holdings.CheckTradable(request.Debits...); result.Code != 0 {
		return result
	}
	key, offer, sending := offerKey{party.Key, request.Target}, slices.Clone(request.Debits), *request
	var arguments message.Arguments
	if previous := s.findAcceptedView(key); previous != nil && s.Holdings.CheckDebits(party, offer, true).Code != 0 {
		sending.Debits, _ = subtractAmounts(offer, s.readAmounts(previous.Value.offer))
		details := offer
		if !s.Superseded.SendsOfferAttributes {
			details = request.Debits // These lack attributes, which decideOffer takes from the items themselves.
		}
		arguments.Details = command.AppendAmounts(nil, details)
	}
	if !s.Superseded.SendsOfferAttributes && slices.ContainsFunc(sending.Debits, isUniqueItem) && s.hasLargePendingOffers(party) {
		return command.NewResult(command.CodeOverloaded)
	}
	result := s.sendRequest(&sending, party, arguments)
	if result.Code == command.CodePending {
		subtractAmounts(offer, sending.Debits)
		s.addView(party, s.Holds.LastID, offerView{key, s.storeAmounts(offer), s.storeAmounts(sending.Debits)})
	}
	return result
}

// maxPendingOfferSizeBytes keeps one player's offers, each of which can have 256 KiB of
// attributes, from filling the window of a channel that others' purchases wait in.
const maxPendingOfferSizeBytes = 64 << 10

// exceedsChannelShare reports whether debits, which have passed CheckDebits, are a large offer for a congested channel.
func (s *Set) exceedsChannelShare(debits []command.Amount, decider topology.ShardID) bool {
	if s.Superseded.LimitsOffersOnlyPerPlayer || !s.Messages.IsMarketChannelCongested(decider) {
		return false
	}
	sizeBytes := 0
	for _, debit := range debits {
		if isUniqueItem(debit) {
			sizeBytes += len(s.Holdings.CopyAttributes(debit.Serial))
		}
	}
	return sizeBytes > message.MaxSmallOfferSizeBytes
}

func isUniqueItem(amount command.Amount) bool { return amount.Serial != 0 }

func (s *Set) hasLargePendingOffers(party *holdings.Player) bool {
	var sent []byte
	for id := range s.Holdings.IndexedIDs(party, holdings.IndexPendingHolds, 0) {
		if view := s.views.Find(id); view != nil {
			if sent = s.offers.AppendContents(sent, view.Value.sent); len(sent) >= maxPendingOfferSizeBytes {
				return true
			}
		}
	}
	return false
}

func (s *Set) decideOffer(request *message.Request) command.Result {
	target, party, other, rejection := s.findOpenTrade(request)
	if target == nil {
		return rejection
	}
	offer, refund := request.Amounts, s.readOffer(party)
	if details := request.Arguments.Details; len(details) > 0 {
		var missing []command.Amount
		offer = decodeOffer(details)
		if missing, refund = subtractAmounts(offer, append(refund, request.Amounts...)); len(missing) > 0 {
			return command.NewResult(command.CodeEscrowChanged)
		}
	}
	value := s.rows.Edit(target)
	s.takeOffer(target, party, party.player)
	s.putOffer(target, party, holdings.InMessage(request.Player), offer, nil)
	value.offerVersion = s.GetNextVersion(value.offerVersion)
	party.isConfirmed, other.isConfirmed = false, false
	if s.lacksOfferView(request) {
		s.reportOffer(target.Key, party.player, offer)
	}
	s.Messages.SendTradeSettlement(&message.Settlement{
		Player: request.Player, HoldID: request.HoldID, Result: command.NewOfferResult(value.offerVersion), Refund: refund,
	})
	return command.Passed
}

func (s *Set) settleOffer(hold *holds.Hold, settlement *message.Settlement) {
	if view := s.views.Find(hold.Key); view != nil {
		isAccepted := settlement.Result.Code == command.CodeOK
		if isAccepted {
			s.removeView(s.findAcceptedView(view.Value.offerKey))
		}
		if isAccepted && len(s.readAmounts(view.Value.offer)) > 0 {
			value := s.views.Edit(view)
			s.offers.Free(value.sent)
			value.sent, s.acceptedViews[value.offerKey] = 0, view.Key
		} else {
			s.removeView(view)
		}
	}
	s.Holds.Settle(hold, settlement)
}

// addAcceptedView adds the view of an offer that is in escrow, and that no request of party has created.
func (s *Set) addAcceptedView(party *holdings.Player, tradeID uint64, offer []command.Amount) {
	if !s.Superseded.OmitsOfferViews && len(offer) > 0 {
		s.Holds.LastID++
		s.addView(party, s.Holds.LastID, offerView{offerKey: offerKey{party.Key, tradeID}, offer: s.storeAmounts(offer)})
	}
}

// ForgetOffer removes the view of the offer, if any, whose trade credit ends. The recipient of an unpaid
// credit can only have the view of a withdrawn offer, which stays until settleOffer gets its refund.
func (s *Set) ForgetOffer(credit *message.Credit) {
	if credit.TradeID != 0 && !credit.IsUnpaid {
		s.removeView(s.findAcceptedView(offerKey{credit.Recipient.Account, credit.TradeID}))
	}
}

// ReadOfferView returns the value behind an ID of holdings.IndexTradeOffers. If
// isPending, it is on its way to the trade, or back.
func (s *Set) ReadOfferView(id uint64) (tradeID uint64, amounts []command.Amount, isPending bool) {
	view := &s.views.Find(id).Value
	if view.sent != 0 {
		return view.tradeID, s.readAmounts(view.sent), true
	}
	return view.tradeID, s.readAmounts(view.offer), false
}

func (s *Set) findAcceptedView(key offerKey) *viewRow {
	if id, exists := s.acceptedViews[key]; exists {
		return s.views.Find(id)
	}
	return nil
}

func (s *Set) addView(party *holdings.Player, id uint64, view offerView) {
	created := s.views.Insert(id)
	created.Value = view
	s.indexView(party, created)
}

func (s *Set) indexView(party *holdings.Player, view *viewRow) {
	if s.Holdings.AddToIndex(party, holdings.IndexTradeOffers, view.Key); view.Value.sent == 0 {
		s.acceptedViews[view.Value.offerKey] = view.Key
	}
}

// removeView does nothing if view is nil.
func (s *Set) removeView(view *viewRow) {
	if view == nil {
		return
	}
	value := *s.views.Edit(view)
	s.Holdings.RemoveFromIndex(s.Holdings.FindPlayer(value.account), holdings.IndexTradeOffers, view.Key)
	s.views.Remove(view)
	s.offers.Free(value.offer)
	if s.offers.Free(value.sent); value.sent == 0 {
		delete(s.acceptedViews, value.offerKey)
	}
}

func (s *Set) appendView(buffer []byte, source *viewRow) []byte {
	value := &source.Value
	return s.offers.AppendWithLength(s.offers.AppendWithLength(records.AppendIntegers(buffer, value.account, value.tradeID), value.offer), value.sent)
}

func (s *Set) loadView(decoder *wire.Decoder, target *viewRow) {
	target.Value = offerView{offerKey{decoder.ReadUvarint(), decoder.ReadUvarint()}, s.offers.Store(decoder.ReadBytes()), s.offers.Store(decoder.ReadBytes())}
	s.indexView(s.Holdings.FindLoadedPlayer(decoder, target.Value.account), target)
}
