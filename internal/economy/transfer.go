package economy

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// maxOutboxMessageCount is the size of the outbox at which new transfers and
// requests are refused. Results, refunds and returns are never refused.
const maxOutboxMessageCount = 16_000_000

func (s *State) executeTransfer(request *command.Command, sender *playerRow) command.Result {
	if request.Counterparty == request.Player {
		return newResult(command.CodeSelfTransfer)
	}
	if result := s.checkDebits(sender, request.Debits, true); result.Code != 0 {
		return result
	}
	if s.outbox.Len() >= maxOutboxMessageCount {
		return newResult(command.CodeOutboxFull)
	}
	why := cause{kind: ledger.KindSent, hasCounterparty: true, counterparty: request.Counterparty}
	s.debitAmounts(s.changePlayer(sender), request.Debits, &why)
	s.sendTransfer(&message{
		envelope: newCommandEnvelope(request), kind: messageCredit, ledgerKind: ledger.KindReceived,
		player: request.Counterparty, counterparty: request.Player, amounts: request.Debits,
	})
	return succeeded
}

// sendTransfer keeps transfers to an unreachable region in lanes of their own,
// so that those made after the heal do not wait behind them.
func (s *State) sendTransfer(credit *message) {
	lane := outbox.LaneTransfer
	if !s.isReachable(credit.player.Region) {
		lane = outbox.GetStagingLane(s.clock.Now)
	}
	s.sendMessage(s.layout.GetPlayerShard(credit.player), lane, credit)
}

// applyCredit delivers value. Only a transfer can name an unknown recipient,
// and its sender exists because players are never deleted.
func (s *State) applyCredit(credit *message) {
	recipient := s.findPlayer(credit.player.Account)
	if recipient == nil {
		s.sendTransfer(&message{
			kind: messageCredit, ledgerKind: ledger.KindReturned,
			player: credit.counterparty, counterparty: credit.player, amounts: credit.amounts,
		})
		return
	}
	why := cause{kind: credit.ledgerKind, hasCounterparty: true, counterparty: credit.counterparty, reference: credit.target}
	s.creditAmounts(s.changePlayer(recipient), credit.amounts, &why)
}
