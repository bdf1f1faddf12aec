package simulator

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// An ordinary run is shorter than the grace period that follows a gap, and has gaps all the time. So every
// controlSeedInterval-th seed has few requests and faults over a longer time, all of which concern deadlines.
const controlSeedInterval = 5

func isControlSeed(seed uint64) bool { return seed%controlSeedInterval == 2 }

var controlRequestKinds = []requestKind{
	{6, (*workload).issueListing}, {30, (*workload).issueOffer}, {1, (*workload).issueCancellation},
	{3, (*workload).issueScheduledDrop}, {12, (*workload).issueDropPurchase}, {2, (*workload).issueDropControl}, {4, (*workload).issuePause},
	{2, (*workload).issueTradingOutage}, {4, (*workload).issueFreeze}, {1, (*workload).issueSetting},
}

var controlFaultKinds = []faultKind{
	killFault, pauseFault, powerLossFault, regionPowerLossFault, regionPartitionFault, regionPartitionFault, regionPartitionFault,
	terminationFault, clockStepFault, slowNodeFault,
	{"region_clock_step", (*faultInjector).stepRegionClocks},
	{"restart_with_wrong_clocks", (*faultInjector).restartWithWrongClocks},
}

// drawControlRegions returns two or three regions of one cell each.
func drawControlRegions(random source) (regions []topology.RegionSpecification) {
	for index := range 2 + random.IntN(2) {
		regions = append(regions, newRegion(index, 3, 1+random.IntN(2)))
	}
	return regions
}

// runControls is the script of a control seed.
func (s *simulation) runControls() {
	duration := s.random.drawDuration(15*time.Second, 30*time.Second)
	workload, faults := newWorkload(s), newFaultInjector(s)
	// The simulated clients do not learn of a finalization.
	workload.choosesControlVersions = s.world.GetClusterVersion() >= format.Version4 && s.random.drawBool(0.5)
	workload.issueRequests(controlRequestKinds, duration, 300*time.Millisecond)
	for at := s.random.drawDuration(0, 5*time.Second); at < duration; at += s.random.drawDuration(0, 6*time.Second) {
		s.scheduleAfter(at, func() {
			faults.injectFault(drawElement(s.random, controlFaultKinds), faults.drawMachine(), s.random.drawDuration(0, 5*time.Second))
		})
	}
	if s.world.GetClusterVersion() < format.Latest {
		s.scheduleFinalization(duration * 2 / 3)
	}
	faults.scheduleRegionAddition(workload, duration)
	if s.runFor(duration); s.random.drawBool(0.05) {
		faults.repeatGaps()
	}
	faults.healAll()
	s.awaitRecovery()
	s.awaitFinalization()
}

// repeatGaps renews the grace periods of one region until they have reached the limit for draws.
func (f *faultInjector) repeatGaps() {
	target := f.drawMachine()
	for range 12 {
		f.injectFault(regionPowerLossFault, target, 1200*time.Millisecond)
		f.runFor(f.random.drawDuration(6*time.Second, 11*time.Second))
	}
}

// issueScheduledDrop creates a drop that is hidden and closed for long enough to meet faults and controls.
func (w *workload) issueScheduledDrop(actor *player) {
	w.createDrop(actor, w.random.drawDuration(0, 4*time.Second))
}

func (w *workload) issuePause(*player) {
	if len(w.drops) == 0 {
		return
	}
	id := drawRecent(w.random, w.drops)
	w.issueOpposingControls(func(isRestricted bool) *sunreachv1.WriteRequest {
		control := &sunreachv1.ControlDrop{DropId: id, Action: sunreachv1.DropAction_DROP_ACTION_RESUME}
		if isRestricted {
			control.Action = sunreachv1.DropAction_DROP_ACTION_PAUSE
		}
		return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{ControlDrop: control}}
	})
}

func (w *workload) issueTradingOutage(*player) {
	w.issueOpposingControls(func(isRestricted bool) *sunreachv1.WriteRequest {
		setting := &sunreachv1.SetSwitch{Feature: sunreachv1.Feature_FEATURE_TRADING, Enabled: !isRestricted}
		return &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_SetSwitch{SetSwitch: setting}}
	})
}

// issueOpposingControls is issueToggle for an operator who lifts the restriction in any region, and who may execute a version again in another.
func (w *workload) issueOpposingControls(build func(isRestricted bool) *sunreachv1.WriteRequest) {
	restriction := w.chooseControlVersion(build(true))
	if restriction.ControlVersion != 0 && w.random.drawBool(0.3) {
		repeated := proto.CloneOf(restriction)
		w.scheduleRequest(w.random.drawDuration(0, 3*time.Second), func() { w.issueWrite(w.drawPlayer(), repeated, nil) })
	}
	w.startReplaceableWrite(write{request: w.newRequest(w.drawPlayer(), restriction), done: func(*sunreachv1.WriteResponse) {
		w.scheduleRequest(w.random.drawDuration(0, 1500*time.Millisecond), func() {
			w.startReplaceableWrite(write{request: w.newRequest(w.drawPlayer(), w.chooseControlVersion(build(false)))})
		})
	}})
}

// isReversibleControl reports whether request is a switch, pause, resumption or reschedule.
func isReversibleControl(request *sunreachv1.WriteRequest) bool {
	return request.GetSetSwitch() != nil || request.GetControlDrop() != nil && request.GetControlDrop().GetAction() < sunreachv1.DropAction_DROP_ACTION_CLOSE
}

// refusedKeyPattern matches the version in the message for a control whose key is outdated, or has no date.
var refusedKeyPattern = regexp.MustCompile(`does not follow version=(\d+)|is not a UUIDv7.* above (\d+)`)

// startReplaceableWrite is startWrite that follows a control whose key is refused with one whose key is later than the version in the message.
// pending.done then gets the response to that one.
func (w *workload) startReplaceableWrite(pending write) {
	request, first := pending.request, pending
	if isReversibleControl(request) && request.ControlVersion == 0 {
		first.done = func(response *sunreachv1.WriteResponse) {
			if match := refusedKeyPattern.FindStringSubmatch(response.GetError().GetMessage()); match != nil {
				version, err := strconv.ParseInt(match[1]+match[2], 10, 64)
				w.requireNoError(err)
				w.replaceControl(pending, hlc.Timestamp(version))
			} else if pending.done != nil {
				pending.done(response)
			}
		}
	}
	w.startWrite(first)
}

// replaceControl requires that the key of refused could not prevail over version, and sends the control with one that can.
func (w *workload) replaceControl(refused write, version hlc.Timestamp) {
	player, _ := w.world.Regions.ParsePlayer(refused.request.Player)
	key := command.NewKeyID(player, refused.request.IdempotencyKey)
	if key.IsTimed() && key.GetTimestamp() > version || !key.IsTimed() && player == (topology.PlayerID{}) {
		w.failRun("the valid key of {%v} is refused, with version=%d", refused.request, version)
	}
	w.result.EventCounts["control_key_refused"]++
	w.keyCount++
	replacement := proto.CloneOf(refused.request)
	replacement.IdempotencyKey = client.DeriveKey(max(w.getWallTime(), version.Add(time.Millisecond)).Time(), fmt.Sprint("key-", w.keyCount))
	w.requests = append(w.requests, replacement)
	w.startReplaceableWrite(write{request: replacement, done: refused.done})
}

// chooseControlVersion dates a switch, pause, resumption or reschedule by the operator's clock, in the seeds that do so.
func (w *workload) chooseControlVersion(request *sunreachv1.WriteRequest) *sunreachv1.WriteRequest {
	if w.choosesControlVersions && isReversibleControl(request) {
		request.ControlVersion = int64(w.getWallTime())
	}
	return request
}

// scheduleRequest keeps the run going until issue has run.
func (w *workload) scheduleRequest(delay time.Duration, issue func()) {
	w.unfinishedCount++
	w.scheduleAfter(delay, func() {
		w.unfinishedCount--
		issue()
	})
}
