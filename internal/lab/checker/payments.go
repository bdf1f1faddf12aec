package checker

import (
	"cmp"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// The states of a receipt, as positions of an observation.
const (
	receiptIsUnknown = iota
	receiptIsRedeemed
	receiptIsReversed
)

// receipt is everything that the history says about one receipt_id.
type receipt struct {
	// redemptions and reversals have the writes that got ok.
	redemptions, reversals []operation
	// redeemers has the players that reads and rejections have named.
	redeemers    []string
	observations []observation
	// mayHaveUnknownRedemption says that an attempt without a known result may have executed.
	mayHaveUnknownRedemption bool
}

func (c *checker) addReceiptWrite(decided operation) {
	redemption, failure := decided.Request.GetRedeemReceipt(), decided.Response.Error
	c.receipts.update(cmp.Or(redemption.GetReceiptId(), decided.Request.GetReverseReceipt().GetReceiptId()), func(target *receipt) {
		observe := func(lower, upper int64) {
			target.observations = append(target.observations, observation{decided.Call, lower, upper})
		}
		switch {
		case decided.isOK && redemption != nil:
			target.redemptions = append(target.redemptions, decided)
			observe(receiptIsRedeemed, receiptIsUnknown)
		case decided.isOK:
			target.reversals = append(target.reversals, decided)
			observe(receiptIsReversed, receiptIsRedeemed)
		case hasCode(failure, command.CodeReceiptRedeemed):
			if observe(receiptIsRedeemed, receiptIsRedeemed); failure.Value != 0 {
				target.redeemers = append(target.redeemers, decided.Request.Player)
			}
		case hasCode(failure, command.CodeReceiptReversed):
			observe(receiptIsReversed, receiptIsReversed)
		}
	})
}

func (c *checker) addReceiptRead(receiptID string, read history.Read) {
	view := read.Response.GetReceipt()
	if view == nil && !hasCode(read.Response.Error, command.CodeReceiptNotFound) {
		return
	}
	state := map[string]int64{"redeemed": receiptIsRedeemed, "reversed": receiptIsReversed}[view.GetState()]
	c.receipts.update(receiptID, func(target *receipt) {
		if target.observations = append(target.observations, observation{read.Call, state, state}); view.GetPlayer() != "" {
			target.redeemers = append(target.redeemers, view.Player)
		}
	})
}

// settleReceipt checks a receipt's decisions against each other, and applies them to its player's account.
func (c *checker) settleReceipt(receiptID string, target *receipt) {
	c.checkOrder("state of receipt", receiptID, target.observations)
	if problem := c.findReceiptProblem(target); problem != "" {
		c.addViolation(Idempotency, "receipt=%q %s", receiptID, problem)
	}
	var grant []amount
	for _, redemption := range target.redemptions {
		grant = c.appendMints(nil, redemption.Request.GetRedeemReceipt().Amounts, redemption.Response.Serial)
		c.creditPlayer(redemption.player, grant...)
		c.addGrants(redemption.player, grant, true)
	}
	for _, reversal := range target.reversals {
		if grant == nil && !reversal.Response.Unredeemed {
			c.markUndetermined(reversal.player)
		}
		debits := make([]amount, len(grant))
		for index := range grant {
			debits[index] = grant[index].negate()
		}
		c.creditPlayer(reversal.player, debits...)
		c.applyShortfall(reversal, reversal.Request.GetReverseReceipt().ShortfallPolicy, debits)
	}
}

func (c *checker) findReceiptProblem(target *receipt) string {
	isRedeemed, isReversed := len(target.redemptions) > 0, len(target.reversals) > 0
	redeemers := target.redeemers
	if isReversed && !target.reversals[0].Response.Unredeemed {
		redeemers = append(redeemers, target.reversals[0].Request.Player)
	}
	hasObserved := func(state int64) bool {
		return slices.ContainsFunc(target.observations, func(observed observation) bool { return observed.lower == state })
	}
	switch {
	case len(target.redemptions) > 1:
		return "was redeemed twice"
	case len(target.reversals) > 1:
		return "was reversed twice"
	case isRedeemed && isReversed && target.reversals[0].Response.Unredeemed:
		return "was redeemed, and reversed as unredeemed"
	case isRedeemed && slices.ContainsFunc(redeemers, func(player string) bool {
		return c.parseLatestID(player) != c.getLatestID(target.redemptions[0].player)
	}):
		return "belongs to another player than its redeemer"
	case c.findDump(history.PhaseInitial) != nil: // The dump has no receipts.
	case !isRedeemed && !target.mayHaveUnknownRedemption && (len(redeemers) > 0 || hasObserved(receiptIsRedeemed)), !isReversed && hasObserved(receiptIsReversed):
		return "has a state that no write has given it"
	}
	return ""
}

// applyShortfall gives back what policy has forgiven of debits, which the account already has in full. A result
// has only the total shortfall, so that is exact for one stack, and otherwise one of several possibilities.
func (c *checker) applyShortfall(decided operation, policy sunreachv1.ShortfallPolicy, debits []amount) {
	shortfall, isOwed := decided.Response.Shortfall, policy == sunreachv1.ShortfallPolicy_SHORTFALL_POLICY_DEBT
	if shortfall == 0 {
		return
	}
	c.accounts.update(decided.player, func(target *account) { target.mayHaveDebts = target.mayHaveDebts || isOwed })
	for _, debit := range debits {
		switch {
		case isOwed && debit.serial == 0:
		case len(debits) == 1:
			c.creditPlayer(decided.player, amount{debit.asset, debit.serial, shortfall})
		case debit.serial != 0:
			c.addPossibleChange(decided.player, debit.negate().getFingerprint())
		default:
			c.markUndetermined(decided.player)
		}
	}
}

// checkDebts requires a player to have none of an asset available while owing some.
func (c *checker) checkDebts(view *sunreachv1.Player) {
	for _, debt := range view.GetDebts() {
		if slices.ContainsFunc(view.Available, func(available *sunreachv1.Amount) bool { return available.Asset == debt.Asset }) {
			c.addViolation(Rules, "a credit has not repaid the debt of asset=%s: {%v}", debt.Asset, view)
		}
	}
}
