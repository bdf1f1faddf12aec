package trade

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// An offer of format.Version1 has no view, and only the trade's shard knows of it.
// From format.Version3 that shard reports it to the party's.

// ReportOffers reports the offers of all open trades, whose records do not tell the version that made them.
func (s *Set) ReportOffers() {
	for _, id := range slices.Sorted(s.OpenIDs) {
		for _, party := range s.rows.Find(id).Value.sides {
			if offer := s.readOffer(&party); len(offer) > 0 {
				s.reportOffer(id, party.player, offer)
			}
		}
	}
}

// ReportInvitations repeats the invitation of each open trade. One from before format.Version4 has none, and
// before format.Version5 a closed counterparty did not decline it.
func (s *Set) ReportInvitations() {
	for _, id := range slices.Sorted(s.OpenIDs) {
		s.sendInvitation(s.rows.Find(id), StateOpen)
	}
}

func (s *Set) reportOffer(tradeID uint64, party topology.PlayerID, offer []command.Amount) {
	s.Messages.SendNotice(s.Shards.GetPlayerShard(party), &message.Notice{
		Kind: message.KindTradeOffer, Player: party, Target: tradeID, Payload: command.AppendAmounts(nil, offer),
	})
}

// applyOfferReport replaces the party's view. The report is in order with the trade's settlements
// and credits. It answers with a freeze, of which format.Version1 has told no other shard.
func (s *Set) applyOfferReport(notice *message.Notice) error {
	party := s.Holdings.FindPlayer(notice.Player.Account)
	s.removeView(s.findAcceptedView(offerKey{party.Key, notice.Target}))
	if s.addAcceptedView(party, notice.Target, decodeOffer(notice.Payload)); party.Value.IsFrozen {
		s.Messages.SendFreeze(notice.Source, notice.Player)
	}
	return nil
}
