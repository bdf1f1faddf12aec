package main

import (
	"cmp"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// someShard stands for a region in the methods of controlHistory. A control is confirmed there by its ok.
const someShard = -1

// control is a set_switch or control_drop whose result is ok.
type control struct {
	decision
	// isBlocking is set for "off" and for a pause.
	isBlocking bool
	// The control with the highest rank prevails.
	rank int64
}

func newControl(decided decision) control {
	// The workload sends a control without a version only after the final result of its predecessor.
	result := control{decision: decided, rank: cmp.Or(decided.request.ControlVersion, decided.start)}
	switch decided.request.GetControlDrop().GetAction() {
	case actionPause:
		result.isBlocking = true
	case actionClose:
		result.rank = never - 1
	case actionCancel:
		result.rank = never
	default:
		result.isBlocking = decided.request.GetSetSwitch() != nil && !decided.request.GetSetSwitch().Enabled
	}
	return result
}

// endsDrop reports whether the control is a close or a cancellation.
func (c control) endsDrop() bool { return c.rank >= never-1 }

// getConfirmationTime returns when a client first knew that the control is in force in region, or never.
func (c control) getConfirmationTime(region int) int64 {
	if region != someShard && slices.Contains(c.result.UnconfirmedRegions, regionNames[region]) {
		return never
	}
	return c.end
}

// controlHistory has the controls of one switch, or the pauses, resumptions, closes and cancellations of one drop.
type controlHistory []control

// listCertain returns when every shard of region has had the value isBlocking.
func (h controlHistory) listCertain(region int, isBlocking bool) intervalSet {
	return h.listIntervals(isBlocking, func(c control) int64 { return c.getConfirmationTime(region) }, func(c control) int64 { return c.start })
}

// listPossiblyBlocked returns when any shard of region may have been blocked.
func (h controlHistory) listPossiblyBlocked(region int) intervalSet {
	return h.listIntervals(true, func(c control) int64 { return c.start }, func(c control) int64 { return c.getConfirmationTime(region) })
}

// listIntervals has one interval for each control with the value isBlocking, until one with the other value supersedes it.
func (h controlHistory) listIntervals(isBlocking bool, getStart, getEnd func(control) int64) intervalSet {
	var intervals []interval
	for _, current := range h {
		if current.isBlocking != isBlocking {
			continue
		}
		end := never
		for _, other := range h {
			if other.isBlocking != isBlocking && other.rank > current.rank {
				end = min(end, getEnd(other))
			}
		}
		intervals = append(intervals, interval{getStart(current), end})
	}
	return mergeIntervals(intervals)
}

// findEarliest returns the least getTime of the controls that match, or never.
func (h controlHistory) findEarliest(matches func(control) bool, getTime func(control) int64) int64 {
	earliest := never
	for _, current := range h {
		if matches(current) {
			earliest = min(earliest, getTime(current))
		}
	}
	return earliest
}

// regionalBlocks has, for each region, when a switch or a pause has certainly blocked it, and when it may have.
type regionalBlocks struct{ certain, possible []intervalSet }

func (h controlHistory) getBlocks() (blocks regionalBlocks) {
	for region := range regionNames {
		blocks.certain = append(blocks.certain, h.listCertain(region, true))
		blocks.possible = append(blocks.possible, h.listPossiblyBlocked(region))
	}
	return blocks
}

func (c *checker) collectSwitches() {
	for _, decided := range c.decisions {
		if action := decided.request.GetSetSwitch(); action != nil && decided.result.Outcome == outcomeOK {
			c.switches[action.Feature] = append(c.switches[action.Feature], newControl(decided))
		}
	}
	for _, feature := range switchFeatures {
		c.switchBlocks[feature] = c.switches[feature].getBlocks()
	}
}

// getFeature returns the switch that blocks request, or FEATURE_UNSPECIFIED.
func getFeature(request *sunreachv1.WriteRequest) sunreachv1.Feature {
	switch request.Operation.(type) {
	case *sunreachv1.WriteRequest_Transfer, *sunreachv1.WriteRequest_SendMail, *sunreachv1.WriteRequest_AcceptMail:
		return featureTransfers
	case *sunreachv1.WriteRequest_CreateListing, *sunreachv1.WriteRequest_Buy, *sunreachv1.WriteRequest_Bid, *sunreachv1.WriteRequest_BuyDrop,
		*sunreachv1.WriteRequest_EnterDraw, *sunreachv1.WriteRequest_OpenTrade, *sunreachv1.WriteRequest_OfferTrade, *sunreachv1.WriteRequest_ConfirmTrade,
		*sunreachv1.WriteRequest_CreateOrder:
		return featureTrading
	}
	return sunreachv1.Feature_FEATURE_UNSPECIFIED
}

func (c *checker) checkSwitches() {
	for _, decided := range c.decisions {
		blocks, hasSwitch := c.switchBlocks[getFeature(decided.request)]
		regions := []int{getRegion(decided.request.Player)}
		if owner, isKnown := c.findDecidingRegion(decided.request); isKnown {
			regions = append(regions, owner)
		}
		if hasSwitch && slices.ContainsFunc(regions, func(region int) bool { return blocks.certain[region].contains(decided.getInterval()) }) {
			c.expect("EC a confirmed switch blocks its region", decided.result.Outcome != outcomeOK, decided)
		}
		if decided.getCode() == "feature_disabled" {
			mayBeOff := func(blocks regionalBlocks) bool {
				return slices.ContainsFunc(regions, func(region int) bool { return blocks.possible[region].overlaps(decided.getInterval()) })
			}
			mayHavePrice := decided.request.GetSendMail().GetPrice() > 0 || decided.request.GetAcceptMail() != nil
			c.expect("EC feature_disabled is true", hasSwitch && (mayBeOff(blocks) || mayHavePrice && mayBeOff(c.switchBlocks[featureTrading])), decided)
		}
	}
	for _, history := range c.switches {
		c.checkSupersession(history)
	}
	for _, current := range c.reads {
		for _, shown := range current.response.GetSwitches().GetRegions() {
			for _, state := range shown.Switches {
				for expected, isBlocking := range map[string]bool{"on": false, "off": true} {
					if c.switches[state.Feature].listCertain(getRegion(shown.Region), isBlocking).contains(current.getInterval()) {
						c.expect("EC get_switches shows a confirmed switch", state.State == expected, current, shown)
					}
				}
			}
		}
	}
}

// checkSupersession checks the results of the controls that have a control_version.
func (c *checker) checkSupersession(history controlHistory) {
	for _, current := range history {
		if current.request.ControlVersion == 0 || current.endsDrop() {
			continue
		}
		isPrevailing := func(other control) bool {
			return other.rank > current.rank && (other.isBlocking != current.isBlocking || other.endsDrop())
		}
		if version := current.result.SupersededBy; version != 0 {
			c.expect("EC superseded_by names a prevailing control", slices.ContainsFunc(history, func(other control) bool {
				return isPrevailing(other) && other.start < current.end && (other.request.ControlVersion == version || other.endsDrop())
			}), current)
		}
		for region, name := range regionNames {
			if !history.listCertain(region, !current.isBlocking).contains(current.getInterval()) ||
				history.findEarliest(isPrevailing, func(other control) int64 { return other.getConfirmationTime(region) }) > current.start {
				continue
			}
			c.expect("EC a superseded control is unconfirmed", slices.Contains(current.result.UnconfirmedRegions, name), name, current)
			if region == getRegion(current.request.Player) {
				c.expect("EC a superseded control has superseded_by", current.result.SupersededBy != 0, current)
			}
		}
	}
}

// checkVersionProbes checks the requests that need cluster version 4 and were answered before the finalization began.
func (c *checker) checkVersionProbes() {
	for _, probe := range c.versionProbes {
		if outcome := probe.response.GetOutcome(); probe.end < c.finalization.start && (isFinal(probe.response) || outcome == outcomeError || outcome == outcomePending) {
			c.expect("UP a request of the next version is not executed", probe.response.GetError().GetCode() == "upgrade_not_finalized", probe.response)
		}
	}
}
