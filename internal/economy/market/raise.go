package market

import (
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// A leader who lacks the funds for a whole new bid sends only the difference.

// raiseArguments are those of the request of a bid. They are zero unless it adds to the leading bid of holdID.
type raiseArguments struct {
	holdID   uint64
	quantity int64
}

func (a raiseArguments) encode() message.Arguments {
	return message.Arguments{Unsigned: a.holdID, Signed: a.quantity}
}

func decodeRaiseArguments(encoded message.Arguments) raiseArguments {
	return raiseArguments{encoded.Unsigned, encoded.Signed}
}

// checkBidPayment is Holdings.CheckPayment that counts the bidder's leading bid.
func (l *Listings) checkBidPayment(request *command.Command, bidder *holdings.Player) (raiseArguments, command.Result) {
	result := l.Holdings.CheckPayment(request, bidder, request.Currency, request.Price)
	if result.Code != command.CodeInsufficientFunds || l.Superseded.OmitsRaisedBids {
		return raiseArguments{}, result
	}
	leading := l.Holds.FindLeadingBid(bidder.Key, request.Target)
	switch {
	case leading == nil || leading.Value.Currency != request.Currency:
		return raiseArguments{}, result
	case request.Price <= leading.Value.Quantity && l.mayHaveEnded(request.Target):
		// Without funds the bid cannot be accepted, so its request only fetches the right rejection.
		return raiseArguments{leading.Key, request.Price}, l.Holdings.CheckPayment(request, bidder, request.Currency, 0)
	case request.Price <= leading.Value.Quantity:
		return raiseArguments{}, command.Result{Code: command.CodeBidTooLow, Value: max(leading.Value.Quantity, leading.Value.Quantity+1)}
	}
	return raiseArguments{leading.Key, leading.Value.Quantity}, l.Holdings.CheckPayment(request, bidder, request.Currency, request.Price-leading.Value.Quantity)
}

// isSharedRequest reports whether request stands for low bids; see holds.Table.ShareRequest.
func isSharedRequest(request *message.Request) bool { return len(request.Amounts) == 0 }

// getBidAmount returns the whole bid of request. That of a shared request is below every starting_bid.
func getBidAmount(request *message.Request) int64 {
	if isSharedRequest(request) {
		return 0
	}
	return request.Amounts[0].Quantity + decodeRaiseArguments(request.Arguments).quantity
}

// takeRaisedBid moves the leading bid that request adds to, if any, into request.
func (l *Listings) takeRaisedBid(target *Row, request *message.Request) command.Result {
	raised := decodeRaiseArguments(request.Arguments)
	if raised.holdID == 0 {
		return command.Passed
	}
	if target.Value.HighestBidder != request.Player || target.Value.bidHoldID != raised.holdID {
		return command.NewResult(command.CodeEscrowChanged)
	}
	value := l.rows.Edit(target)
	funds := value.getFunds(value.HighestBid)
	l.Holdings.Move(value.getBidPosition(), holdings.InMessage(request.Player), &funds, nil)
	request.Amounts[0].Quantity, value.HighestBid = getBidAmount(request), 0
	return command.Passed
}

// mergeRaisedBid gives an accepted bid the funds of the leading bid that it has
// added to. Any other earlier bid was refunded before this settlement.
func (l *Listings) mergeRaisedBid(hold *holds.Hold, bidder *holdings.Player, settlement *message.Settlement) {
	if hold.Value.IsPending && settlement.Result.Code == command.CodeOK && l.Holds.MergeLeadingBid(hold, bidder) && objectid.IsDropAuction(hold.Value.Target) {
		l.Drops.ChangeClaimCount(bidder, hold.Value.Target, -1)
	}
}
