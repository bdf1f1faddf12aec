package load

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/measure"
)

// sample is the timing of one request or probe.
type sample struct {
	route                measure.Route
	scheduled, completed time.Duration
	isAnswered           bool
}

// getLatencyFrom returns the latency that has passed since start.
func (s sample) getLatencyFrom(start time.Duration) time.Duration {
	if !s.isAnswered {
		return measure.Infinite
	}
	return s.completed - start
}

// timeRequest records r in the series of its class. It is called once for each request.
func (w *worker) timeRequest(r *request, code string, isAnswered bool, now time.Duration) {
	r.isTimed = true
	if r.cursor != nil {
		r.cursor.outstandingCount--
	}
	if r.class >= classSetup {
		return
	}
	w.measurements.Results[measure.Result{Operation: r.operation, Code: code}]++
	timing := sample{r.route, r.scheduled, now, isAnswered}
	latency := timing.getLatencyFrom(r.scheduled)
	isRoaming := r.player.Region != w.region
	isLocal := !isRoaming && r.route.OwnerShard.Region() == w.region
	if isLocal && r.write != nil {
		w.measurements.RecordLatency(measure.HomeWrite, 0, r.scheduled, latency)
	}
	switch r.class {
	case classDrop:
		w.measurements.RecordLatency(measure.DropResult, int(r.player.Region), r.scheduled, latency)
	case classViewer:
		w.measurements.RecordLatency(measure.DropPoll, 0, r.scheduled, latency)
	case classHot:
		w.measurements.RecordLatency(measure.HotRequest, r.hotKeyIndex, r.scheduled, latency)
	case classHotShardProbe:
		w.recordLimited(measure.HotShardProbe, r.hotKeyIndex, r.operation, timing)
	case classSearch:
		w.recordBystander(measure.Search, int(w.region), timing, 0)
		w.recordLimited(measure.BystanderRead, int(w.region), r.operation, timing)
	case classBystander:
		switch {
		case isRoaming:
		case !isLocal:
			w.recordExcess(measure.RemoteExcess, r.route.OwnerShard.Region(), timing)
		case r.read != nil:
			w.recordLimited(measure.BystanderRead, int(w.region), r.operation, timing)
		default:
			w.recordLimited(measure.BystanderWrite, int(w.region), r.operation, timing)
		}
	}
}

// recordLimited records a sample of the series that the latency limit applies to.
func (w *worker) recordLimited(kind measure.LatencyKind, index int, operation string, timing sample) {
	if w.recordBystander(kind, index, timing, 0) > w.config.LatencyLimit {
		w.measurements.CountSlow(operation, timing.route, timing.scheduled)
	}
}

// recordBystander records and returns what is not exempt of timing, minus allowance.
func (w *worker) recordBystander(kind measure.LatencyKind, index int, timing sample, allowance time.Duration) time.Duration {
	start := timing.scheduled
	if w.hasNodeFaults && w.scenario.HasFaultExemptions {
		start = w.timeline.GetCountedStart(timing.route, timing.scheduled, timing.completed)
	}
	if timing.completed < start {
		return 0
	}
	latency := timing.getLatencyFrom(start + allowance)
	w.measurements.RecordLatency(kind, index, timing.scheduled, latency)
	return latency
}

// recordExcess records timing minus the round trip to remote, if the link was connected.
func (w *worker) recordExcess(kind measure.LatencyKind, remote topology.RegionID, timing sample) {
	state := w.timeline.GetLinkState(w.region, remote, timing.scheduled, timing.completed)
	if state == measure.LinkDisturbed || int(remote) >= len(w.roundTrips) { // A search can find a listing of an added region.
		return
	}
	w.recordBystander(kind, 0, timing, w.roundTrips[w.region][remote])
	if state == measure.LinkRecentlyHealed {
		w.recordBystander(measure.HealedLinkExcess, 0, timing, w.roundTrips[w.region][remote])
	}
}
