package checker

import (
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// controls is what the history says about the operator's actions. checker.mutex guards it during the scan of the writes.
type controls struct {
	// A client cannot tell for how long a shard's auctions were blocked, so then only a lower bound of their deadlines is known.
	hasTradingOutage, hasPausedDrop bool
	// actionCount is the number of decided writes that only an operator may make.
	actionCount uint64
	// corrections is keyed by the ID of the corrected ledger entry.
	corrections map[uint64]correctionCounts
}

type correctionCounts struct{ acceptedCount, firstCount, rejectedCount int }

func (c *checker) addControl(decided operation) {
	request, unconfirmed := decided.Request, decided.Response.UnconfirmedRegions
	if slices.ContainsFunc(unconfirmed, func(name string) bool { _, isKnown := c.layout.FindRegion(name); return !isKnown || !decided.isOK }) {
		c.addViolation(Rules, "unconfirmed_regions=%v has an unknown region, or belongs to a rejection: %s", unconfirmed, describeWrite(decided.Write))
	}
	change, compensation := request.GetSetSwitch(), request.GetCompensate()
	isPause := request.GetControlDrop().GetAction() == sunreachv1.DropAction_DROP_ACTION_PAUSE
	if !protocol.GetOperation(request).IsOperator() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.actionCount++
	c.hasPausedDrop = c.hasPausedDrop || isPause && decided.isOK
	// Switching trading on ends an outage that may be older than the history.
	c.hasTradingOutage = c.hasTradingOutage || change.GetFeature() == sunreachv1.Feature_FEATURE_TRADING && decided.isOK
	if compensation == nil {
		return
	}
	counts := c.corrections[compensation.GetCorrectedEntryId()]
	if decided.isOK {
		if counts.acceptedCount++; !compensation.GetAdditional() {
			counts.firstCount++
		}
	} else if hasCode(decided.Response.Error, command.CodeAlreadyCompensated) {
		if counts.rejectedCount++; compensation.GetAdditional() {
			c.addViolation(Rules, "an additional compensation was rejected as a repetition: %s", describeWrite(decided.Write))
		}
	}
	if c.corrections == nil {
		c.corrections = map[uint64]correctionCounts{}
	}
	c.corrections[compensation.GetCorrectedEntryId()] = counts
}

func (c *checker) checkControls() error {
	// The history does not tell which grants were made with an operator's token.
	if c.final.OperatorActionCount < c.actionCount {
		c.addViolation(Durability, "the operator trail has %d actions, but %d were decided", c.final.OperatorActionCount, c.actionCount)
	}
	for entryID, counts := range c.corrections {
		if counts.firstCount > 1 {
			c.addViolation(Rules, "entry=%d has %d compensations that are not additional", entryID, counts.firstCount)
		}
		if counts.rejectedCount > 0 && counts.acceptedCount == 0 && c.findDump(history.PhaseInitial) == nil {
			c.addViolation(Rules, "entry=%d was already_compensated, but has no compensation", entryID)
		}
	}
	return nil
}

// mayBeBlocked reports whether a control may have stopped the listing's time.
func (r *listingReplay) mayBeBlocked() bool {
	return r.hasTradingOutage || r.drop != nil && r.hasPausedDrop
}

// mayBeDelayed reports whether a control or a gap of its shard may have moved the listing's close.
func (r *listingReplay) mayBeDelayed() bool {
	return r.mayBeBlocked() || slices.Contains(r.final.ShardsWithGaps, r.layout.GetShardMap().GetObjectShard(r.id))
}

// getSaleFee returns the fee of a sale from a listing in state.
func (r *listingReplay) getSaleFee(state listingState, price int64) int64 {
	var earlierSales int64
	if r.auction == nil {
		earlierSales = r.askingPrice - state.quantity*r.unitPrice
	}
	rate := r.rules[0].SaleFee
	// The division of applyRate rounds toward negative infinity.
	return applyRate(rate, -earlierSales) - applyRate(rate, -earlierSales-price)
}
