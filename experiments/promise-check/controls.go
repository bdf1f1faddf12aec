package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

const (
	actionPause      = sunreachv1.DropAction_DROP_ACTION_PAUSE
	actionResume     = sunreachv1.DropAction_DROP_ACTION_RESUME
	actionReschedule = sunreachv1.DropAction_DROP_ACTION_RESCHEDULE
	actionClose      = sunreachv1.DropAction_DROP_ACTION_CLOSE
	actionCancel     = sunreachv1.DropAction_DROP_ACTION_CANCEL

	featureTrading   = sunreachv1.Feature_FEATURE_TRADING
	featureTransfers = sunreachv1.Feature_FEATURE_TRANSFERS

	// controlRepeatCount bounds the repetitions of a control in regions that have not confirmed it.
	controlRepeatCount = 3
)

var switchFeatures = []sunreachv1.Feature{featureTrading, featureTransfers}

func newSetSwitch(feature sunreachv1.Feature, isEnabled bool) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_SetSwitch{SetSwitch: &sunreachv1.SetSwitch{Feature: feature, Enabled: isEnabled}}}
}

func newControlDrop(id uint64, action sunreachv1.DropAction) *sunreachv1.WriteRequest {
	return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{ControlDrop: &sunreachv1.ControlDrop{DropId: id, Action: action}}}
}

// sleepUpTo returns false if the session's context ends first.
func (s *session) sleepUpTo(maxDuration time.Duration) bool {
	select {
	case <-time.After(time.Duration(s.Int64N(int64(maxDuration)))):
		return true
	case <-s.ctx.Done():
		return false
	}
}

// executeControl sends a copy of control, under a new key, to the control shard of region.
func (s *session) executeControl(control *sunreachv1.WriteRequest, region string, maxAttemptCount int) *sunreachv1.WriteResponse {
	control = proto.CloneOf(control)
	control.Player, control.IdempotencyKey = region+":0", client.NewKey()
	return s.retryWrite(s.ctx, s.addWrite(control), maxAttemptCount)
}

// sendControl sets the version of control, and repeats it in the regions that do not confirm it.
// Before the finalization a control has no version, so it is retried under one key until its result is final.
func (s *session) sendControl(control *sunreachv1.WriteRequest) {
	region := regionNames[s.IntN(len(regionNames))]
	if !s.isFinalized() {
		s.executeControl(control, region, unlimitedAttemptCount)
		return
	}
	// The margin exceeds the lead of any version that a shard has chosen.
	control.ControlVersion = getTime() + second
	for range 1 + controlRepeatCount {
		response := s.executeControl(control, region, 4)
		candidates := regionNames
		if isFinal(response) {
			candidates = response.UnconfirmedRegions
		}
		if len(candidates) == 0 || s.ctx.Err() != nil {
			return
		}
		region = candidates[s.IntN(len(candidates))]
	}
}

// replayControl executes one of the earlier controls again, in any region. That must undo nothing.
func (s *session) replayControl(controls []*sunreachv1.WriteRequest) {
	if control := selectRecent(s.Rand, controls, 3); control.GetControlVersion() != 0 {
		s.executeControl(control, regionNames[s.IntN(len(regionNames))], 2)
	}
}

// toggleSwitch switches feature off for a short time, again and again, until ctx ends.
func (w *workload) toggleSwitch(ctx context.Context, seed uint64, feature sunreachv1.Feature) {
	s := &session{workload: w, ctx: ctx, Rand: rand.New(rand.NewPCG(seed, -uint64(feature)))}
	var controls []*sunreachv1.WriteRequest
	for s.sleepUpTo(16 * time.Second) {
		for _, isEnabled := range []bool{false, true} {
			control := newSetSwitch(feature, isEnabled)
			s.sendControl(control)
			// The predecessor has the other value, so its replay is superseded.
			s.replayControl(controls[max(0, len(controls)-1):])
			controls = append(controls, control)
			if s.sleepUpTo(time.Second) && isEnabled {
				s.replayControl(controls)
			}
		}
	}
}

// createDrop creates a draw, or a drop with or without auctions, half of them scheduled, and then controls it.
func (s *session) createDrop(isDraw bool) {
	terms, pool := &sunreachv1.CreateDrop{Item: "crown", Currency: "gold", Price: 50, StockCount: 1 + s.Uint32N(60), PlayerLimit: 1 + s.Uint32N(2)}, &s.dropIDs
	if isDraw {
		terms.StockCount, terms.PlayerLimit, pool = 1+s.Uint32N(20), 0, &s.drawIDs
		terms.Mode, terms.EntryDurationMs = sunreachv1.DropMode_DROP_MODE_DRAW, 1000+s.selectDuration()
	} else {
		for _, region := range regionNames {
			terms.RegionWeights = append(terms.RegionWeights, &sunreachv1.RegionWeight{Region: region, Weight: 1 + s.Uint32N(2)*20})
		}
		if s.IntN(3) > 0 {
			terms.AuctionCount, terms.Auction, terms.AuctionDurationMs = 4, &sunreachv1.AuctionTerms{StartingBid: 10, MinIncrement: 1}, s.selectDuration()
		}
	}
	if s.IntN(2) == 0 {
		terms.OpensAt = getTime() + second + s.Int64N(3*second)
		terms.AnnouncesAt = terms.OpensAt - s.Int64N(3)*second
	}
	created := s.sendWrite(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateDrop{CreateDrop: terms}})
	if created == nil {
		return
	}
	appendShared(s, pool, created.Id)
	for _, id := range s.sendRead(s.ctx, getRegion(s.player), newGetDrop(created.Id)).GetDrop().GetAuctionListingIds() {
		appendShared(s, &s.dropAuctions, &sunreachv1.Listing{ListingId: id, Item: newAmount("crown", 1)})
	}
	if terms.OpensAt != 0 && s.isFinalized() && s.IntN(3) == 0 {
		postponement := newControlDrop(created.Id, actionReschedule)
		postponement.GetControlDrop().OpensAt, postponement.ControlVersion = terms.OpensAt+second+s.Int64N(second), getTime()+second
		s.executeControl(postponement, regionNames[getRegion(s.player)], 4)
	}
	s.controlDrop(created.Id)
}

// controlDrop may pause and resume a drop several times, and may then close or cancel it.
func (s *session) controlDrop(id uint64) {
	var actions []sunreachv1.DropAction
	for s.IntN(2) == 0 {
		actions = append(actions, actionPause, actionResume)
	}
	if s.IntN(4) == 0 {
		actions = append(actions[:max(0, len(actions)-s.IntN(2))], []sunreachv1.DropAction{actionClose, actionCancel}[s.IntN(2)])
	}
	var controls []*sunreachv1.WriteRequest
	for _, action := range actions {
		if !s.sleepUpTo(2 * time.Second) {
			return
		}
		control := newControlDrop(id, action)
		if s.sendControl(control); s.IntN(2) == 0 {
			s.replayControl(controls)
		}
		controls = append(controls, control)
		s.sendRead(s.ctx, s.IntN(len(regionNames)), newGetDrop(id))
	}
}

// probeFinalization sends a control_version through the Go client, which avoids nodes that would ignore it, until the upgrade is finalized.
func (w *workload) probeFinalization(ctx context.Context) {
	for ; ctx.Err() == nil && !w.isFinalized(); time.Sleep(time.Second) {
		request := newSetSwitch(sunreachv1.Feature_FEATURE_MINT_REASON, false)
		request.GetSetSwitch().Reason, request.ControlVersion = "unused", getTime()
		request.Player, request.IdempotencyKey = regionNames[0]+":0", client.NewKey()
		callContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		probe := attempt{kind: attemptWrite, route: "client", start: getTime()}
		probe.response, _ = w.nodes.clients[0].Write(callContext, request)
		cancel()
		w.mutex.Lock()
		probe.end = getTime()
		w.record.versionProbes = append(w.record.versionProbes, probe)
		w.mutex.Unlock()
	}
}

// isFinalized reports whether the world has the latest cluster version.
func (w *workload) isFinalized() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.record.finalization.end != never
}

func (w *workload) addEpisode(finished episode) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.record.episodes = append(w.record.episodes, finished)
	if slices.Contains(finished.kinds, finalizationKind) {
		w.record.finalization = interval{finished.injectedAt, finished.recoveredAt}
	}
}
