package main

import (
	"context"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// controlledDropReadTimeout exceeds the time in which a node detects a cut.
const controlledDropReadTimeout = 10 * time.Second

// controlConfirmations finds the regions that a repeated close or cancellation reached only after the drop's announces_at.
type controlConfirmations struct {
	// firstRegion executed the action first, no earlier than startedAt, and named missedRegions as unconfirmed.
	firstRegion   string
	startedAt     int64
	missedRegions []string
	// confirmedAt has the time of the first later response that confirmed each of missedRegions.
	confirmedAt map[string]int64
}

// recordResponse takes the response of region, which may be nil, to a write that took elapsed.
func (c *controlConfirmations) recordResponse(region string, response *sunreachv1.WriteResponse, elapsed time.Duration) {
	isSuccess, timestamp := response.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK, response.GetTimestamp()-response.GetTimestampLead()
	if c.firstRegion == "" && isSuccess {
		*c = controlConfirmations{region, timestamp - elapsed.Microseconds(), slices.Clone(response.GetUnconfirmedRegions()), map[string]int64{}}
		return
	}
	for _, missed := range c.missedRegions {
		isConfirmed := isSuccess && !slices.Contains(response.GetUnconfirmedRegions(), missed) ||
			missed == region && response.GetError().GetCode() == command.CodeDropClosed.String()
		if isConfirmed && c.confirmedAt[missed] == 0 {
			c.confirmedAt[missed] = timestamp
		}
	}
}

// listUnconfirmedRegions adds to unconfirmed the regions that may have announced drop despite the action. If drop is nil, any may have.
func (c *controlConfirmations) listUnconfirmedRegions(drop *sunreachv1.Drop, unconfirmed []string) []string {
	announcesAt := drop.GetTerms().GetAnnouncesAt()
	if drop != nil && !drop.GetUnannounced() && c.startedAt >= announcesAt {
		return unconfirmed
	}
	return slices.DeleteFunc(slices.Clone(c.missedRegions), func(region string) bool {
		return !slices.Contains(unconfirmed, region) && c.confirmedAt[region] < announcesAt
	})
}

// readControlledDrop returns nil if region does not answer, which does not fail an action that has executed.
func (f *writeFlags) readControlledDrop(ctx context.Context, region string, id uint64) *sunreachv1.Drop {
	ctx, cancel := context.WithTimeout(ctx, controlledDropReadTimeout)
	defer cancel()
	if len(f.Addresses) > 0 {
		region = ""
	}
	economy, err := f.connectClient(ctx, region)
	if err != nil {
		return nil
	}
	defer economy.Close()
	response, _ := economy.Read(ctx, buildGetDropRequest(id)) // After an error, the response has no drop.
	return response.GetDrop()
}
