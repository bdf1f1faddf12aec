package trade

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const recordInvitation = '5'

// Invitation is what the shard of a trade's counterparty knows of the trade. It is keyed by the trade's ID.
// The opening and the end travel in the channel of the trade's settlements, so a party's answer never overtakes them.
type Invitation struct {
	Opener topology.PlayerID
	// ExpiresAt is a time of the trade's cell, and only shown.
	ExpiresAt hlc.Timestamp
	account   uint64
}

// invitationEvents has the event that a counterparty gets for each state. A commit has its own entry.
var invitationEvents = map[State]string{StateOpen: "trade_opened", StateCancelled: "trade_cancelled", StateExpired: "trade_expired"}

// invitationIsDeclined replaces the State in the notice with which the shard of a closed counterparty answers an invitation.
const invitationIsDeclined = 1 << 8

// sendInvitation tells the counterparty's shard that target has reached state.
func (s *Set) sendInvitation(target *row, state State) {
	if s.Superseded.OmitsTradeInvitations {
		return
	}
	counterparty := target.Value.sides[1].player
	s.Messages.SendNotice(s.Shards.GetPlayerShard(counterparty), &message.Notice{
		Kind: message.KindTradeInvitation, Player: counterparty, Target: target.Key,
		Arguments: message.Arguments{Unsigned: uint64(state), Signed: int64(target.Value.expiresAt)},
		Payload:   wire.AppendBytes(command.AppendPlayer(nil, target.Value.sides[0].player), s.ExternalReference),
	})
}

// applyInvitation ignores the end of a trade whose opening has left no record, except for a moved ID, which declines each and keeps none.
func (s *Set) applyInvitation(notice *message.Notice) error {
	if notice.Arguments.Unsigned == invitationIsDeclined {
		s.cancelDeclinedTrade(notice.Target)
		return nil
	}
	decoder, state := wire.NewDecoder(notice.Payload), State(notice.Arguments.Unsigned)
	opener, party := command.ReadPlayer(&decoder), s.Holdings.FindPlayer(notice.Player.Account)
	s.ExternalReference = decoder.ReadBytes()
	isMoved := s.Holdings.GetAccount(party).Standing == holdings.StandingMoved && !s.Superseded.KeepsTradesOfClosedIDs
	switch known, isClosed := s.invitations.Find(notice.Target), s.Holdings.GetAccount(party).IsClosed(); {
	case state == StateOpen && known != nil && !isClosed: // ReportInvitations has repeated it.
		return decoder.Err()
	case state == StateOpen && !isClosed && (party != nil || !s.Superseded.KeepsTradesOfClosedIDs): // The party may be created later.
		s.invitations.Insert(notice.Target).Value = Invitation{opener, hlc.Timestamp(notice.Arguments.Signed), notice.Player.Account}
		s.Holdings.AddToSparseIndex(notice.Player.Account, holdings.IndexInvitations, notice.Target)
	case state == StateOpen && party != nil && !s.Superseded.KeepsTradesOfClosedIDs:
		if s.sendDeclination(notice.Target, opener); known != nil {
			s.removeInvitation(known)
		}
		if known != nil || !isMoved {
			return decoder.Err()
		}
	case known != nil:
		s.removeInvitation(known)
	case !isMoved:
		return decoder.Err()
	}
	if event := invitationEvents[state]; event != "" && party != nil {
		s.Holdings.Notify(party, event, notice.Target, opener)
	}
	return decoder.Err()
}

func (s *Set) removeInvitation(invitation *records.Row[Invitation]) {
	s.Holdings.RemoveFromSparseIndex(invitation.Value.account, holdings.IndexInvitations, invitation.Key)
	s.invitations.Remove(invitation)
}

// DeclineInvitations cancels up to maxCount trades whose counterparty is party, who is closed, and returns their number.
func (s *Set) DeclineInvitations(party *holdings.Player, maxCount int) int {
	if s.Superseded.KeepsTradesOfClosedIDs {
		return 0
	}
	tradeIDs := s.Holdings.AppendIndexedIDs(nil, party, holdings.IndexInvitations, 0, maxCount)
	for _, tradeID := range tradeIDs {
		invitation := s.invitations.Find(tradeID)
		s.sendDeclination(tradeID, invitation.Value.Opener)
		s.removeInvitation(invitation)
	}
	return len(tradeIDs)
}

func (s *Set) sendDeclination(tradeID uint64, opener topology.PlayerID) {
	s.Messages.SendNotice(s.Shards.GetObjectShard(tradeID), &message.Notice{
		Kind: message.KindTradeInvitation, Player: opener, Target: tradeID, Arguments: message.Arguments{Unsigned: invitationIsDeclined},
	})
}

// cancelDeclinedTrade does nothing if the trade has ended.
func (s *Set) cancelDeclinedTrade(tradeID uint64) {
	target := s.rows.Find(tradeID)
	if target == nil {
		return
	}
	opener, counterparty := target.Value.sides[0].player, target.Value.sides[1].player
	s.closeTrade(target, StateCancelled)
	s.Holdings.Notify(s.Holdings.FindPlayer(opener.Account), invitationEvents[StateCancelled], tradeID, counterparty)
}

// GetInvitation returns the invitation behind an ID of holdings.IndexInvitations.
func (s *Set) GetInvitation(tradeID uint64) Invitation { return s.invitations.Find(tradeID).Value }

func appendInvitation(buffer []byte, source *records.Row[Invitation]) []byte {
	return records.AppendIntegers(command.AppendPlayer(buffer, source.Value.Opener), uint64(source.Value.ExpiresAt), source.Value.account)
}

func (s *Set) loadInvitation(decoder *wire.Decoder, target *records.Row[Invitation]) {
	target.Value = Invitation{command.ReadPlayer(decoder), hlc.Timestamp(decoder.ReadUvarint()), decoder.ReadUvarint()}
	s.Holdings.AddToSparseIndex(target.Value.account, holdings.IndexInvitations, target.Key)
}
